# A write got `ENOSPC` just before a scheduled snapshot gave up its room

**Found by** the release check of 0.3.0, in six of seven runs.

**Cause.** The servers looked at their room every 10 s, and told no writer to wait.

**Fix.** A server that runs out of room has writers wait until the first of its set has looked, which it does twice a second. See [the rule for expiry](../../decisions/expiry.md).

**Test.** `the_fewest_and_oldest_snapshots_go_for_room_and_no_write_is_refused_meanwhile`.

**Cost.** On a volume with snapshots, the first `ENOSPC` comes up to a second late, or 6 s if only one sound server is short.
