# A long pause of a mount failed the calls that were under way

**Found by** a model's independent attempt to break the code. The `statfs` case was found by reading, as its relative.

**How it showed.** Four mounts were stopped for 103 s, with every server sound. 15 of the 22 reads and writes that spanned the pause got `EIO`, and the log blamed the servers. So did calls whose mount was paused for 5.3 s across a quick restart of the servers.

**Cause.** A call's last-resort deadline of 100 s runs on a clock that counts suspension. So the call failed at the first step after the pause, before it could ask for its cached reply.
`statfs` likewise counted the pause as part of the 5 s for which it rides out an outage.

**Fix.** A client knows that it was paused when it has missed a ping by a second. Its own calls' deadlines then start anew, and so do their 5 s of patience with a set that is short of servers. Leases, and the deadlines that a home has promised to others, do not move.
`statfs` counts from its first failed try.

**Cost.** In an outage in which servers fall silent, `statfs` can take 5 s longer to fail.

**Tried against the fix.** An independent test by a model found that its first form left out the calls that wait at a home's gate: 56 of 60 writes still failed. The rule is now where every wait for a set is judged.

**Tests.** `no_call_fails_because_its_own_machine_was_paused_for_minutes` and `no_call_fails_when_its_machine_is_paused_across_a_quick_restart`, in the simulator.
