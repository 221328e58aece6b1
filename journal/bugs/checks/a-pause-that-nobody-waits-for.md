# The test of the bench's pause failed when the set passed the server over too soon

**Found by** the whole check, once: the longest call took 191 ms, and the test wanted over 200.

**Cause.** The test was wrong. A client suspects a server 250 ms after it last heard from it, and not after the pause began. So a call that begins a little later waits for less, and no promise says that any must wait.

**Fix.** The test now sees the paused process itself, and pauses a second server for 500 ms meanwhile. Then every change must wait, and only if the bench's pause is real. The 200 ms are unchanged.
