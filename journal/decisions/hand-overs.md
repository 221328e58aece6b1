# A home with a queue hands groups over

Status: current.

It adds to [limping servers](limping-servers.md).

## The problem

A group's home was fixed by its id. Only a server that its peers found three times slower than the rest lost its work, all of it at once, and never while the set was busy.
On separate machines, hosts took up to half of a server's processor time, and [that decided the tail](../experiments/where-the-time-goes.md). A home that merely had the busiest groups kept them too.

## Who judges, and by what

| Option | Verdict |
|---|---|
| The peers' probes, with lower thresholds | They time the replica, and not the home. Their verdict ends a home's leases, so it must be rare and sure |
| The home's ping to its own server, or the lateness of its timers | Not built. A process pings only while it runs, and the calls queue in sockets that neither passes |
| The time that a home spends on a message | Not built. It varies with the mix and the batches as much as with the speed |
| The age of a call by its deadline | The deadline allows for drift, which hides up to 20 ms |
| **Each call says when it is due, on the home's clock** | Chosen. Distance does not count, and a stopped process, a full thread and a full socket all do. It costs nine bytes and a sum |

A home cannot tell whether it is slow or only popular, and need not. It gives away half of its calls at a time, and stops when its queue has gone. Only a group with most of the calls may take the queue along.
That one goes last, an heir never passes it on, and each relapse makes the hold four times as long.

**A few clients prove no queue.** At first 100 calls a second were enough. Seven of the simulator's fixed seeds then lost read leases that they should have kept, we think to clocks that drift by 3% or to
uneven links, beside idle peers whose queue is nil. A home now needs 16 callers, and those seeds pass.

**A slow server with no work looks like the best heir.** So a home that has handed anything over tells its peers that it takes nothing.

**So does any idle server, when the whole network is slow.** A home now [reports at least the delay of its own links](../bugs/checks/appends-miss-their-round.md).

## How clients learn

A broadcast would cost a message to every mount at each change, and a word in each welcome. Pongs would reach clients up to 0.7 s apart, while two homes fought for the locks.
So a client's first call about such a group is handed back with the list, and that client is told of every later change. A call from a client that has the list is served, since that client may not reach the heir.

Nothing else moves. The heir asks for each lock at its first call, and the first home recalls its leases, as for any rival. Leases that nobody disturbs stay with the first home.

## What it gains

In the simulator, 40 mounts make 1,800 appends and 3,600 `stat`s a second on 36 shared files. Servers take 25 µs over each message. These are the appends' p99 in ms, from 3 s after the change.

| | Healthy | One server at half speed | The same, with hand-overs |
|---|---|---|---|
| Seed 0 | 5.2 | 10.5 | 10.2 |
| Seed 1 | 4.9 | 12.7 | 6.4 |
| Seed 2, whose slow server has little work | 5.5 | 4.8 | 4.8 |

In seed 0 the queue seems to have stayed under the 3 ms that are worth a move. The tests therefore run at half this pace, with messages of 50 µs.
With all the busy groups on one home, the p50 fell from 5.9 ms in the first two seconds to 2.4, which is that of an even load. At a third of the speed, the p99 was 30 ms in the first three seconds, and then 5.1.

## On real processes

On 42 machines, healthy homes handed groups over 99 times in a minute, so we asked whether the mechanism should stay. One quiet machine of 32 cores ran one set and 200 clients without FUSE, 2 ms apart, with the peak's hot files, own files,
library, renames and spools at 12,000 a second before the other kinds were left out. Builds with and without hand-overs took turns, and each pair of runs had another victim. These are p99s in ms, by run.

| | Hot writes, without | With | All calls, without | With |
|---|---|---|---|---|
| No fault | 40, 22, 21 | 22, 22, 19 | 67, 40, 40 | 39, 40, 36 |
| One server at half speed | 30, 33, 48 | 28, 23, 36 | 51, 48, 72 | 48, 44, 46 |
| One server's packets 50 ms late, for 6 s of 12 | 215, 26, 53 | 133, 28, 41 | 191, 53, 119 | 63, 45, 46 |

The very first run met a busy host, so its 40 ms prove nothing. **They stay.** They cost a healthy set nothing that we could see, and keep a server at half speed within twice the healthy p99, which it passed once without them.
They also ended a far server's slow calls within two seconds, where the peers' verdict once took three. The set was not saturated, and nothing here shows what they do when all homes have queues.

## What it does not do

- It moves whole groups, so the files of one directory stay together. A single hot inode is never moved alone.
- It replaces none of the ways round a faulty server. It waits 0.75 s to be sure and takes no lock by force, so it is too slow for a bad link. [That issue](../bugs/overload/limping-in-a-busy-set.md) stays.
- A slow server still gets every log entry. If it cannot keep up with those alone, it falls behind.
- A client's own delays count as the home's. On client machines that are short of processors, a busy home beside idle ones may hand over for nothing.

**Tests.** `farm::hand_overs`.
