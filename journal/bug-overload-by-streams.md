# Nothing held back an overload by mounts that were streaming

**How it showed.** In the simulator, to the author of [the gate](bug-overload-fails-calls.md). Sixty mounts with 64 programs each also kept writing 140 KB at a time. Their calls still hung five minutes after the load had stopped.
This was the known issue `overload-by-streams`.

**Cause.** A streaming mount's pongs wait behind its own data. It could not tell that from a queue at the servers, so its calls passed no gate.

**Fix.** [A pong now says whether the servers have a queue](bug-rest-at-idle-servers.md). While they do, a streaming mount's small calls and transactions wait at the gate like any other's.

**Cost.** Those calls wait in the mount during an overload. The streams themselves are still limited only by their credit.

**What remains.** A streaming mount's first burst is not held back, since no pong has shown its queue yet. With the streams begun first, the same load failed no call, and the last ended 171 s after it had stopped.

**Test.** `an_overload_by_mounts_that_are_streaming_fails_no_call`, in the simulator.
