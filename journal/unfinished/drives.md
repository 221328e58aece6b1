# Drives: what is left

[Drives](../decisions/drives.md) work, with their faults, and [a purge](../decisions/purges-beside-commits.md) holds no commit up. Nothing below has been begun. It is in the order in which we would do it.

1. **Measure** on drives of capped speed: cold reads from four against `fio`, writes that outlast the flash, and a hot write's p99 beside a hung drive. No test hangs a real drive: only the simulator and the test of `WatchedThreads` do.
2. **Share each drive's time** among clients, the mover, rebuilding and the scrub. `WatchedThreads` has one queue. Slow drives also count in the disk time that pongs report, so they can pass for an overload, and clients hedge their reads after 50 ms.
3. **Keep flash for small writes.** When it is full, the server says that it is reclaiming, and all writes wait alike. Streams should lose their credit first.
4. **Read a whole piece ahead** for a sequential fetch. A read that crosses pieces asks their drives in turn.
5. **Scrub each drive in the order of its addresses,** paced to end in a week. The scrub still goes by the index, at 250 spans a second at most.
6. **Rebuild quickly.** Owed fragments go through the ordinary repair: eight files at a time, 128 stripes a step, and through flash. More than 32 damaged ranges make a restart read every fragment, which owed ones should not.
   A whole server should copy rows first, and its least protected stripes first. `heal` should show bytes owed and the time left.
7. **Fewer bytes and rows for large writes.** They still send 2.5 times their size, and a file has a row for each `write`.
8. **Save a damaged index,** and let a new flash adopt the pieces on the drives. That needs a list of its pieces beside each segment, which the mover does not write yet.
9. **Make an existing data folder a drive.** A segment's row can name a drive for any number, but `is_on_flash` goes by the address, and would have to ask the routes.
10. Metrics and alerts for each drive.
