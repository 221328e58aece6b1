# What a mount sends, and what of it could go

## The question

At the peak a server passed 65,000 packets a second, against the floor's 28,000, and four fifths of them were to or from mounts. [The earlier count](what-a-server-sends.md) had clients without FUSE. What do real mounts send?

[A patch](a-mounts-packets.patch) on 5eb188b8 counts each message, and the kinds that share each write to a socket. It also has the switches below.
On one machine, twelve mounts ran `peak` from cold for 8 to 10 s, 2 ms from two sets, in a debug build. Other work shared that machine, so runs served between 42% and all of their load. Only large differences count.

## The largest item was one that nobody had listed

A mount follows each directory that its kernel knows, and told six servers of a new one within 100 ms. Each answered, and most answers were acknowledged by a packet of their own.
A cold library shows a mount dozens of new directories a second. That was over a quarter of its writes to sockets, and over half with only the library's operations. Clients without FUSE take no such references.

| Option | Verdict |
|---|---|
| Cover a directory until its lease's deadline, and not for 200 ms | Would leave about one round in two between the pings. Not counted alone |
| Keep the 200 ms, and prolong them while the lease lasts | A lease is renewed with 250 ms left, so some home's would often be too short. Not built |
| **Both, and any message of references to a set takes the waiting ones along** | Chosen. They go with the pings |

A rival's first change of such a directory waits a round trip for that message, as it did before in the first 100 ms.

## Bare acknowledgements

Linux holds an acknowledgement back for 40 ms only while it thinks that a connection is a dialogue. It stops whenever one has waited in vain, and then acknowledges each small message as it is read.
A mount writes to each server about 30 times a second, so that happened all the time. `TCP_QUICKACK`, set to 0, restores the dialogue.

| Set | Never | Before each read | Before each write | **Both** |
|---|---|---|---|---|
| Bare acknowledgements for each packet of data, on one machine | 0.38 | 0.32 | 0.33 | **0.28** |

## What each change gains

| | Before | After |
|---|---|---|
| References to directories: writes that carry nothing but references, for each operation on the library | 2.19 | 0.24 |
| The same in the simulator: rounds of references for 300 new directories | not counted | at most one more than the rounds of pings |
| Acknowledgements: a server's packets a second on 42 machines, at 71% and 73% of the peak | 47,000 | 42,000 |
| All of 5eb188b8 against a4ad545f there, which includes fewer notices and reads | 66,000 | 42,000 to 46,000 |

**The hops hardly became quicker, which we had not expected.** A bare echo between a client and a server took 8.3 ms before, and 7.0, 8.2 and 10.9 ms after, with the floor at 2.9. The share that was served went from 73% to 80%, 73% and 68%, and a4ad545f had served 83% [on other hosts](where-a-hop-goes.md).
Both followed the processor time that the hosts stole more than they followed the packets. So the rate of packets was not the whole cause. A hot read still takes 7 to 12 ms more than the echo, and we have not traced that.

## Gathering is not the cause

We suspected that [gathering](../decisions/gathering.md) fed on an inflated round trip. It cannot: it goes by the kernel's least round trip, and by 1 ms at most. These are single runs of 14 s on the 42 machines, in the order in which they ran.

| | Served | Packets a second | Hot read by itself, ms | Hot write | Echo | Cores stolen: mean, worst |
|---|---|---|---|---|---|---|
| A pace of 3 ms | 64% | 40,000 | 20.4 | 57 | 8.9 | 1.4, 3.8 |
| **Of 1 ms, as it is** | 73% | 42,000 | 19.9 | 49 | 8.2 | 1.0, 2.3 |
| Of 0.25 ms | 78% | 48,000 | 16.9 | 48 | 6.9 | 1.0, 3.2 |
| Answers leave after each machine's turn, and a finished sync does not wait for the pace | 71% | 46,000 | 17.6 | 49 | 8.5 | 1.2, 3.7 |

One build's own runs differ by more than these do, so nothing was changed. The short pace is the one to run again.

## What is left

After both changes, in a run that served all of its load, a mount wrote to a socket 3.3 times for each operation.

| Writes | What they carry | Why they stay |
|---|---|---|
| 0.6 | First looks at the library | See below |
| 0.9 | Other forwarded calls | Writes, the steps of renames, and lookups in directories that change |
| 0.74 | Confirmations of notices | Sizes are exact |
| 0.37 | References by themselves | A third each for a new file's `GROWTH`, which no lease covers, for the first sight of a directory that is changing, and for the rest |
| 0.3 | Frames | |
| 0.16 | Pings, most with references | |
| 0.09 | Renewals | |
| 0.15 | Locks, releases and returned leases | |

We worked these out and did not build them:

- **Leases on all of a small directory's files at the first miss.** By the load's distribution, a mount meets about 690 files in 350 directories in its first 20 s. That would save 340 calls for 11,000 leases, and the home's locks on all of them.
  A directory with one subdirectory already comes with it, and a file that is opened to be read comes with its data, in one call.
- **Renewals that ride.** On a write or a confirmation, the answer is still a packet of its own, and there are more renewals. Only pings have an answer at once, which would save about 2% of the packets.
- **No ping on a busy connection.** A ping asks for a lease and a vouch, and carries the references. Spread over other packets, those would need packets of their own.
- **A flatter server.** In its profile on the 42 machines, no function of a worker has over 2% of the machine's busy time.
