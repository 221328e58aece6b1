# A create waited 2 s for homes that had all declined

With no link between the servers, one create in 1,024 took 2 s.

**Found by** the recorded check of the promises, in the scenario in which no server reaches any other.

**How it showed.** One create in 1,024 took 2.01 s, where a second is promised. At 4a7cdd4 none had.

**The cause.** [Only a home may lead the counter](../security/writer-tampers-with-the-counter.md), and a mount [did without it](../restores/creates-without-the-counter.md) only after 2 s. That wait is meant to outlast a change of home. It also ran when all six had already said no.

**The fix.** Once every home has declined, the wait is 250 ms. The cost is that a mount draws a block at random a little sooner.

**The test** is `a_mount_creates_and_writes_although_no_home_can_for_minutes`, whose limit has gone from 3 s to 1 s.
