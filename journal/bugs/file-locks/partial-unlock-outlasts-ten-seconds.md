# An unlock waited behind its owner's hard wait for another range

**Found by** a model that tried to break [the fix for partial unlocks](slow-unlock-loses-other-ranges.md), which had caused it. No release has it.

**How it showed.** A `hard` mount was cut from two servers. One thread tried for a third range, and another unlocked the second. The waiter for that still waited after 25 s.

**Cause.** An owner's calls take turns, and the lock call kept the turn for the whole cut.

**Fix.** An owner that holds a lock on the file sends its further ones to any home in reach, as it does its unlocks. Five servers commit them as ever.

**Cost.** None that we know of.

**Test.** `an_unlock_is_not_held_up_by_its_owners_hard_wait_for_another_range`.
A cut from four servers no longer leaves a further lock unknown, so the test of unknown outcomes pauses two servers for that.
