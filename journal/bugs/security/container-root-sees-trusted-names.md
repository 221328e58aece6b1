# A container's root saw the names of `trusted.` attributes

**Found by** a model that compared mounts with ext4 under many identities, at e036ebb7.

**How it showed.** `listxattr` gave those names to a root without `CAP_SYS_ADMIN`. It also hid them from another user who had that capability.

**Cause.** The kernel guards the values, and leaves the names to the file system. The mount went by user 0.

**Fix.** It goes by the capability, held in the first user namespace. When overlayfs copies a file up, it lists the attributes with its mounter's powers on a thread that lacks them.
So user 0 is also shown the names within a system call that changes files, which cannot hand them to the program.

**A wrong turn.** We first allowed every call but the listings. A model that tried to break the fix called `flistxattr` by its 32-bit number, and saw the names. `a_listing_by_its_32_bit_number_shows_no_trusted_name` does the same.

**Cost.** A look into `/proc`, for a file that has such an attribute.

**Test.** `only_the_machines_administrator_sees_the_names_of_trusted_attributes`.
