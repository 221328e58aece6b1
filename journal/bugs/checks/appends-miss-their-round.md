# A healthy home handed a busy log over for nothing

**How it showed.** The test of a hot append's round trips gave 4.42 against its limit of 4.4, after changes that do not touch that path. It had only ever run on seed 0. Twelve seeds gave 4.30 to 6.29 round trips and 0.92 to 1.40 requests.
For a while the test asked its budget of only one seed, and the rest was a known issue.

**Wrong guess.** That the appends of a closed loop lock into a phase with the rounds of notices. They do, but that explains only the last 0.2.

**Cause.** We printed each call's steps. At one moment every mount was redirected, and lost its lease on the permissions: the home had [handed the group over](../../decisions/hand-overs.md).
The test lengthens all links after the sessions have begun. A session takes its shortest round trip for its distance, so every call seemed 16 ms late. The five idle homes had timed no call, and reported no queue.
A real network that slows down as a whole does the same. We hoped that this explained the many hand-overs on 42 machines, but a run had 25 before the fix, and two had 23 and 45 with its first form. Those hosts do starve some servers.

**Fix.** A home reports at least how late its quickest peer's pongs are, since a call that came to it would meet that too. One far or starved server leaves that figure at nil, so it still loses its work.
The twelve seeds then gave 4.16 to 4.50. [Gathering for notices](../../decisions/gathering-for-notices.md) brought them to 3.39 to 3.52.

**The first form did harm.** It also counted the small delays of peers that are merely half busy. A popular home then stopped after its first hand-over, and kept over half of the calls on 8 of 12 seeds.
Only what exceeds the 3 ms that every comparison allows now counts, and those twelve seeds end as they did before the fix.

**Not taken.** A client could subtract the delay that all its servers have. In an even overload that would shrink every queue by the shortest, and make hand-overs more frequent.
A delay that only the clients' links have gained therefore still counts as the home's.

**Test.** `an_append_with_its_open_takes_one_request_and_under_four_round_trips` demands under 4 round trips of all twelve seeds, and no hand-over.
