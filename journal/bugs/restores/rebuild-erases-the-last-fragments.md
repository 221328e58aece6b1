# A rebuild erased the last fragments of files that were beyond repair

**Found by** an independent check on real processes.

**How it showed.** One server missed some writes, and two others got new flash. `status` named the files, and seconds later the two deleted their fragments from the drives. With both lost folders back, all 12 gave `EIO`.

**The cause.** A store that had caught up freed all that had no row, although its set had files that only those segments could mend.

**The fix.** Leftovers need a [warrant](../../decisions/warrants.md), and there is none while a server of the set has a file that is beyond repair. That holds also for a rebuild that needs the room.

**The test.** `two_rebuilds_keep_the_last_fragments_of_files_that_are_beyond_repair_even_if_they_need_the_room`.

**The cost.** The old contents keep their room until those files are mended or deleted. A rebuild that needs it waits for an operator.
