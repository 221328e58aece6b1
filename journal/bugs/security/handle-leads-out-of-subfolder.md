# A cached file's handle led out of a subfolder, and past root's squashing

**Found by** an independent check on real mounts.

**How it showed.** A tree was moved out of a gateway's `subfolder`. An NFS client that had only looked a file up read its new bytes and overwrote them. Squashed root opened a file in another user's closed folder.

**Cause.** Both checks were in the lookup of a handle, which the kernel skips for a node that it has.

**Fix.** Each request that begins a use of a node passes `fuse/src/gate.rs`: an open, a link, an order, and for a file that is not open its attributes too, since `O_PATH` sends no open. If the thread has come by a name, that name and those above it are checked from leases. Otherwise the file's pointers are followed to the top, with a check of each directory's permissions for a squashed root.

**What is left.** A squashed root still enters a cached directory by its handle, as `root-squash-leaks` says. Its requests are those of a program that was started there, as by `sudo`, which must work. The handle of a mount's top opens the top of any other mount. Linux answers that one itself, since every top has the number 1 and the generation 0.

**Cost.** Nothing on a mount without those options. With `subfolder`, each open and `stat` of a file checks its path once more, from leases. While a set above is down, each of them waits 0.75 s like a step of the path.

**Tests.** `a_handle_of_a_cached_file_leads_out_of_no_subfolder`, `a_handle_takes_a_squashed_root_to_no_file_in_a_closed_directory`.
