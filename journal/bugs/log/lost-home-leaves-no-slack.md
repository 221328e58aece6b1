# A lost home took most of a call's second

**Open.** The fix below is undone, and kept as [a patch](../../unfinished/short-home-lease.patch). It came with two other changes of timing, and together they failed the simulator's
tests of crowds. [By itself it costs plain calls a round trip](#the-short-lease-by-itself).

**Found by** a model's run of the check of the promises, as W4: `power-cut-one` had calls of 1.06 and 1.08 s.

**How it showed.** We ran it again with 12 servers and 6 mounts on four busy cores, and had 1.20 s. The calls that met one of the five cuts took 0.64 s and up.
All those over 1 s were renames, which took up to 0.7 s seconds away from any cut. They have several steps, and each kernel runs one between directories at a time.

**Cause.** Callers give a home up after 0.35 s. The next home then waited until 0.64 s, for the lease of the lost one.

**Fix.** A home's lease is 0.4 s in place of 0.6 s, and the compiler checks that both waits end within half a second. The lease still grows with the set's latency.

**Cost.** The clients inside servers ping half as often again, and so a busy mount renews its read leases. A home that stalls for 0.27 s, and not 0.4 s, must
hear its peers again before it answers. We did not measure the throughput.
The pauses of `looking_again_at_what_has_not_changed_sends_nothing` now reached a renewal, so they are given as a twelfth of the lease, which they had been.

**What stays.** A machine that needs over half a second for a call with no fault can still pass 1 s with one. That is part of `farm-jam`.

**Test.** `a_lost_home_leaves_a_call_half_of_its_second`, in the simulator. Before the fix all 60 cases failed, at about 0.6 s.

## The short lease by itself

With a lease of 0.4 s in the clients, this test passed, and so did all 160 cases of [a server that fails twice](server-fails-twice.md). But no read lease outlasts its home's, and a mount renews only when it uses one.
So each open that came 0.35 s after the last waited for a renewal: a hot write with its open took 3.15 round trips where its budget is 2.5, and an append 5.4 for 4.4.
That harms a plain case to cure a rare one, so it stays out. It becomes cheap once every answer of a home brings a renewal.
