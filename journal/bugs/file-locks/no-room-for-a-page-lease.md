# A file with 4,096 owners of locks could not be mapped

**Found by** a model that read the limits on locks.

**How it showed.** A fault got `SIGBUS`, also on a mount with all the holders that it may have.

**Cause.** A page lease needs a record in the file and a serial in its client's list, and programs could take the last of each.

**Fix.** From level 3, a file has one more record than programs may use. Leases may also use half of the serials that are kept for unlocks, and an unlock waits if the list is full.

**Cost.** None.

**Tests.** `a_file_with_all_the_owners_of_locks_that_it_may_have_can_be_mapped` and `a_mount_with_all_the_holders_of_locks_that_it_may_have_can_map_a_file`. We saw both fail without the fix.
