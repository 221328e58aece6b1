# Colleagues could not change what Samba had made in a set-gid folder

**Found by** an independent check of 0.3.0. It is the same on ext4.

**Cause.** `acl_xattr` gives a new file its maker's own group.

**Fix.** The guide gives the folder a default list that names the group. `force group` kept the folder's group, and let colleagues write only together with a default list. `inherit owner = unix only` shut the maker out too.

**Test.** `a_second_samba_gateway_knows_the_owners_and_a_show_folder_is_shared`.

**Cost.** None.
