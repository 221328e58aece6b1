# A hidden caller's truncation kept a mapped file from other machines for 5 s

**Found by** [the mixed load](../../experiments/mixed-load.md), which a model wrote.

**Cause.** A truncation keeps the lease until it has returned. The barrier that shows this [can be behind a fault](barrier-behind-a-fault.md), and `/proc` does not show a hidden call's end.

**Fix.** The kernel discards every reply from before a truncation's request until after its cut (`FUSE_I_SIZE_UNSTABLE`). So a reply that it takes shows the end, with no lock and for any caller.
The mount marks that reply with an odd count of blocks, which no file has.

**Cost.** A refresh every 20 ms while such a lease is recalled. Until the next reply, `statx` with `AT_STATX_DONT_SYNC` shows up to seven blocks too many. A hole has no such sign, and still needs `/proc` or the 5 s.

**Test.** `no_hidden_truncation_keeps_its_lease_until_that_is_forfeited`. The known issue's two tests can still fail on busy cores, for `slow-turns-on-busy-cores` and `ring-append-stall`.
