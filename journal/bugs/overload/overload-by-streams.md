# Nothing held back an overload by mounts that were streaming

Nothing held back an overload by mounts that were also streaming.

**Found by** an independent attempt to break [the gate](overload-fails-calls.md).

**How it showed.** In the simulator. Sixty mounts with 64 programs each also kept writing 140 KB at a time. Their calls still hung five minutes after the load had stopped.
This was the known issue `overload-by-streams`.

**Cause.** A streaming mount's pongs wait behind its own data. It could not tell that from a queue at the servers, so its calls passed no gate.

**Fix.** [A pong now says whether the servers have a queue](rest-at-idle-servers.md). So a streaming mount's small calls and transactions wait at the gate like any other's. While the servers are idle its gates widen, however long its link's queue is.

We first let such a mount go by the gate until a pong had shown a queue. Its first burst was then not held back, and the calls still hung on one seed of four.

**Cost.** On a streaming mount, the fifth concurrent call to one home waits for a ping's round trip behind the stream's data, and so does each doubling after that. This was not measured on real processes. The streams themselves are still limited only by their credit.

**What remains.** On six seeds, the last call ended 167 to 282 s after the load had stopped. A like load without streams takes 154 to 211 s.

**Test.** `an_overload_by_mounts_that_are_streaming_fails_no_call`, in the simulator.
