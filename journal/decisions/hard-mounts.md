# Hard mounts

Status: current.

Calls that wait through any outage, and which signals end them.

## The problem

A call waits 5 s for a set that is short of servers, and then fails. The studio asked for that refusal. But few programs survive an `EIO`, so a switch that restarts ends every job on the farm.
A test that pauses all servers for 45 s showed it. And a mount that waited for its servers at boot left its folder bare, so that programs wrote to the local disk.

## Where to wait

| Option | Outcome |
|---|---|
| The mount repeats a request that has failed | Not built. A change that was on its way when the outage began may have happened, and its repeat has a new id. An append would be doubled |
| The client has no deadlines at all | Not built. Its own tasks count on failures: a refused page lease is how a set of four servers still serves mappings. And nothing could end one program's wait |
| A request's task carries a `HardWait` | Chosen. Its calls stay in their queues under their first ids, and no time counts while a server of their set is missing |

The wait is bound to the task while that is polled. Passing it with the client would have touched every function of the mount.
A set that refuses the mount, or that the mount has found to have gone back, still fails its calls. So does a ruined file once all six servers answer.

## Which signals end it

The kernel sends one `INTERRUPT` for a request, at the first signal of any kind. If that ended the wait, a shell whose child exits would get `EINTR` from a `write`, in the very outage that it was to outlive.
If it did not, a later `SIGKILL` would go unreported. So the mount reads the pending signals of each caller that has waited for half a second.

`EINTR` invites a retry, so it is given only while none of the request's writes has run or is in doubt. We thought of giving `EIO` in the other case, but then a timer that a program handles well could fail its job.
Such a call goes on waiting, and only a signal that kills ends it. A process that is already ending takes no signal, so it counts as killed, and its `close` does not wait.

The first version had a flaw, which the simulator found in 1 case of 42. A write must not fail while a home can still start it. Beside hung disks, a killed write was forwarded again before that time was over, and so never ended. It is now tried no more.

## Before the mount

If the servers have not answered in half a second, a **cover** is mounted that gives `ENOTCONN`. It looks like a dead mount, so the volume replaces it by the same atomic step.
Mounting the volume itself at once would have made calls wait instead. But a mount that is given only a server's name has no description of the volume until one answers.

## What we measured

Eleven programs ran on two hard mounts: appends, large writes, changes of names, copies, `flock`, `df`, a shared mapping, a program's start, and SQLite in both modes.
We paused all twelve servers for 14 s, then two, then three, and then all for 70 s. No call failed, and the slowest round took 71.6 s.
In three more runs we killed the programs 8 s into an outage. Most ended within 0.3 s, and the last after 2.2 s.

The tests are `farm::hard_waits` in the simulator, and `faults::hard_mounts` and `nothing_is_written_to_the_bare_folder_while_a_mount_waits_for_its_servers` with real mounts.
