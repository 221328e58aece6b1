# A truncation kept its lease behind another mount's fault

**Found by** `truncations_of_a_mapped_file_stall_no_call_on_mounts_without_privilege`, which hung once a slower `fstat` had moved its calls of `mmap` into its load.

**Cause.** A truncation holds the exclusive lease until a barrier shows that it has returned. That barrier was behind a write, which had the inode's lock and waited for its process's address space.
An `mmap` was queued for that, behind a fault on another mount, which waited for the lease. Two machines that share two files can close the same circle. It may be the unexplained `page-lease-hang`.

**Fix.** Once the lease is recalled, the mount also looks in `/proc` whether the truncation's thread has left that call. If nothing shows that for 5 s, and no page-in holds the call up,
the lease ends as if the mount had been silent, which [truncations outlive](after-a-lost-page-lease.md).

**Why not only a short timer?** A thread that gets no processor for 0.2 s is no rarity, and a lost lease puts it in the way of `raise-behind-cut` and `fault-beside-a-hole`.

**Cost.** One read of `/proc` for each truncation or hole that takes the lease.

**Test.** `a_process_that_maps_writes_and_truncates_on_two_mounts_goes_on`.
