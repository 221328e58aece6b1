# The gate held calls back from servers that had no load

The gate delayed an outage's error, and held far mounts and watchers back.

**Found by** the simulator, after the fix for [overloads](overload-fails-calls.md). Who staged it was not recorded.

**How it showed.** In the simulator, with forty appends on one mount to files with one home. [The gate](overload-fails-calls.md) had never been released.

| What happened | Cause | Fix |
|---|---|---|
| With three servers down, the error came after 9.6 s, not 5 | A call that got a place began its 5 s again | Nothing is admitted while the set cannot be read |
| With two down and slow pongs, the last write failed after 46 s, or 236 s | Only a set that could not be read failed waiting work | A write that has waited 5 s at the gate gets the outage's error |
| A read waited 50 s behind those writes | Pongs that are neither quick nor overloaded never widened the gate | A gate widens if no place has come back for 0.5 s |
| At 0.7 s from idle servers the appends took two minutes, and 209 s if the route had grown to 0.6 s | Distance passed for a queue, so each place rested | Eight round trips within a sixteenth of each other are no queue |
| A watcher's look at a changed file waited as long, while the writer waits 0.6 s for it | It passed the gate | It needs no place and no credit |

From idle, a hundred calls to one home at 10 ms take under 0.1 s, so ordinary parallel use loses a few round trips.

**Cost.** A change that has waited at the gate in an outage gets `EROFS` even if it would have got `EEXIST`. A queue at the servers is now and then steady for long enough, and that pong then narrows no gate.

**What remains.** A mount whose link others had filled still rested, [until pongs said where the queue was](rest-at-idle-servers.md). A watcher that must wait for a `stat` at the gate
can still fall behind (`kernel-size`).

**Tests.** `crowd/gates.rs` in the simulator.
