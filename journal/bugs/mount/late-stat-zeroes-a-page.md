# A late `stat` of a closed file zeroed a page

**Found by** an independent check, which was tracing [other zeroes](zeroes-in-a-sent-log.md). With the `stat` on a busy core, 112 of 4,294 calls of `sendfile` sent zeroes from a log that had none.

**Cause.** For a closed file, a program's `stat` or lookup was allowed to give the kernel another size. That thread then cuts the pages, and the mount does not count the cut.
If it lost its processor there, the file could grow, be opened and be paged in, and the cut zeroed the new bytes. Through `O_RDWR` a store could have written those zeroes back.

**Fix.** Such replies are voided for closed files too, which takes that case away. The `open` moves the size, as it did anyway. So does a change of permissions, since the kernel takes those only from a reply that stands.

**Test.** `no_program_gives_the_kernel_the_size_of_a_closed_file` fails without it. The load then sent no zero in 2,550 calls.

**Cost.** One more system call for each such reply until the next `open`, and `AT_STATX_DONT_SYNC` shows the old attributes meanwhile. That is reasoned, and not measured.
