# Positions stayed wrong after appends had overlapped

Once two machines' appends to a log had overlapped, every later append there left a wrong position, and `FIONREAD` a wrong count, until the log had been quiet for 10 s.

**Found by** a model that read the manual for admitted wrong answers. The manual called it a choice.

**Cause.** To save messages, such a machine stopped hearing of sizes. If it could also read, it gave its kernel the next multiple of 64 KiB, which the file had never had.

**Fix.** That mode is deleted. Every open file hears of every size. A leader never says that appends race, so mounts of 0.2.0 under it hear of them too.
It still serves their flag `BOUND`, since a leader of their own release may have put them into that mode.

**Cost.** Each append to a shared log sends a notice to every appender, and one that dies holds the log up once, for under a second.
Forty appenders 2 ms apart fell from 3,584 to 1,466 appends a second, in one run each of a debug build on four busy cores. The p99 rose from 18 to 47 ms, the slowest took 65 ms, and each had 214 to 225 turns.

An append that itself overlaps another machine's needs [more](../../decisions/append-positions.md).

**Tests.** `an_append_that_overlaps_nothing_gets_its_position_after_a_race` and `an_appender_gets_exact_positions_as_soon_as_a_race_is_over`.
Two helpers of the tests demanded the false size as proof of a race, and now demand the true one. The test that the false size cost no refresh went with it.
