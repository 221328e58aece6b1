# An append left its position at another machine's bytes

This is three known issues: `append-in-a-gap`, `append-position-after-a-pause` and `append-position-beside-a-write`.

**Found by** a model that checked a record of calls under faults, at e036ebb7.

**How it showed.** An append ended at 6,010, and left the position at 1,010.

**Cause.** The kernel counts the position from the size that it had when the call began.

**Not fixed.** [One attempt](../../decisions/append-positions.md) made every position exact, and harmed plain programs.

**Tests.** `posix::positions`.
