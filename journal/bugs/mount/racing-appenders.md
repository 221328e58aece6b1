# Positions stayed wrong after appends had overlapped

Once two machines' appends to a log had overlapped, every later append there left a wrong position, and `FIONREAD` a wrong count, until the log had been quiet for 10 s.

**Found by** a model that read the manual for admitted wrong answers. The manual called it a choice.

**Cause.** To save messages, such a machine stopped hearing of sizes. If it could also read, it gave its kernel the next multiple of 64 KiB, which the file had never had.

**Fix.** That mode is deleted. Every open file hears of every size. Mounts of 0.2.0 still enter it by themselves, so a leader goes on serving their flag for it.

**Cost.** Each append to a shared log sends a notice to every appender, and one that dies holds the log up once, for under a second.
Forty appenders 2 ms apart fell from 3,584 to 1,466 appends a second, in one run each of a debug build on four busy cores. The p99 rose from 18 to 47 ms, the slowest took 65 ms, and each had 214 to 225 turns.

A model that tried to break this paused three appenders 0.4 s apart, and one append took 1.35 s. It waits for the notice before it, and then for its own.
That is the known issue `silent-holders-add-up`. The cure would be several notices under way at once, which we have not built.
To replace a late notice by a newer one would pass the test, but not help a busy log, whose window is full by then. A real cure lifts the window too, and sends more notices just when they are slow.

An append that itself overlaps another machine's needs [more](../../decisions/append-positions.md).

**Tests.** `an_append_that_overlaps_nothing_gets_its_position_after_a_race` and `an_appender_gets_exact_positions_as_soon_as_a_race_is_over`.
Two helpers of the tests demanded the false size as proof of a race, and now demand the true one. The one on real mounts also demands that the machines have taken many turns. The test that the false size cost no refresh went with it.
