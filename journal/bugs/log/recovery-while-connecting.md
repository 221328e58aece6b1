# A new client began a recovery before all its connections were up

**Found by** the simulator.

**How it showed.** In seed 842, one of three contending clients got 28 turns and the others 46.

**Cause.** Four of its sessions had opened, and one of those servers lagged. The other two counted as down, so the client took the four grants for all that there would be. Its recovery could not decide, and it rested for 40 ms.

**Fix.** Grants that disagree also wait, for up to `GRANTS_GRACE`, for a server that the client has only just called for the first time.

**Cost.** Up to 50 ms for a recovery in a client's first 100 ms, if a server is unreachable.

**Test.** That seed, which is in the fixed batch.
