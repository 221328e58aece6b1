# One program's prefetch stalled the whole mount

**Found by** a model's independent attempt to break the code. [An earlier fix](../file-locks/late-release.md) had caused it, and it was never released.

**How it showed.** A program prefetched 2.4 GB with `posix_fadvise`, and another program's small write and read took 5.8 s. With 7.5 GB the prefetch had not ended after 150 s, and the mount lost its sessions.

**Cause.** Only the kernel's limit on background requests had held such reads back. With that lifted, the mount began them all at once.

**Fix.** Each thread has at most 16 reads for the page cache under way through one open file. The others wait in the mount, before they have touched any state, as they did in the kernel.
One queue for all would have put every program start behind the prefetch. The 7.5 GB now take 22 s, and the other program's slowest write 0.4 s.

**Cost.** `posix_fadvise` no longer waits, so the mount must take in the whole prefetch's requests. On a busy machine that has held other calls up for a second.
The pages stay locked while their reads wait, so whatever needs them or drops them waits too. The log may call these reads slow.

**Tried against the fix.** Another model found that a prefetch from a set that was down failed 16 reads at a time, each after 5 s. For minutes it kept its file in use, and so every file lock on the mount failed.
A read that has waited its turn now fails at once if its set is out of reach. Hidden callers shared one queue, and now have one for each open file.

The prefetch also [kept a `flock` beyond its last `close`](queued-prefetch.md).

**Tests.** `a_prefetch_from_a_set_that_is_down_fails_soon_and_lets_go_of_its_file`. `a_prefetch_waits_for_its_own_reads_and_holds_up_no_other_thread` checks the queues. No test times a prefetch, since it would fail by luck.
