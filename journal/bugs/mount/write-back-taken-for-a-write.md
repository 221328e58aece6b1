# A chmod beside a mapping could still zero another machine's append

A `chmod` beside a mapping could still zero another machine's append.

**Found by** one of our own tests, on a busy machine.

**How it showed.** `posix::mappings::stores_and_chmods_at_once_leave_another_machines_appends` failed once on a busy machine. With four copies of it on two cores, it failed 17 times in 68.

**Cause.** After a `SETATTR` whose reply has a larger size, Linux 7.3 zeroes the cached page from the old size on, as soon as it can lock that page. The mount
[allows for those zeroes](write-back-undoes-a-write.md) until the caller has finished. A trace showed that it forgot the caller too soon:

1. The mount answers a `chmod` with 178 bytes, where the kernel had 177. The caller waits for the page.
2. The page is written back. The mount took any `WRITE` as proof that the caller had finished, since a program's write needs the inode's lock. A write-back does not.
3. The page is dropped and read again. The caller zeroes its last byte, and the next write-back commits that zero as a store.

By reading, there was a second way: a caller that had slept and was waiting for a processor again showed no call in `/proc`, and so counted as finished.

**Fix.** Only a program's write counts as that proof, and a caller that can run is watched until it sleeps or has run. [A later fix](zeroes-taken-for-stores.md) keeps a `chmod` from zeroing anything.

**Test.** The same, which then passed 32 times in 32 on two cores.
