# The peak's messages and packets, by kind

## The question

An operation took 15.9 messages and 406 µs of the servers. Which are they, and how few could they be?

A scratch build counted each frame, and the kinds that shared each write to a socket. The load was `peak` from cold, with 120 clients without FUSE 2 ms from one set, at 84b1574f.
The machine was overloaded and served 6,000 a second. One server's counters on 42 machines, at 57,000 a second, agree as far as they go: 1.1 forwarded calls, 2.2 accepted entries and 0.2 renewals for an operation.

## For one operation

| | Messages | Bytes of each | Writes to sockets |
|---|---|---|---|
| Forwarded calls, their answers and leases | 1.35, 1.47, 1.36 | 281, 116, 1,235 | 2.4 |
| `Progress` to clients; to homes | 2.12; 0.75 | 119; 43 | none of their own |
| Entries, their answers and their commits | 1.90, 1.88, 1.25 | 1,096, 43, 32 | 1.5 |
| Locks and grants; fetches and their data | 1.28; 0.35 | | 0.8 |
| Notices, and their confirmations | 0.80, 0.76 | 169, 33 | 1.3 |
| References, and their answers | 0.37, 0.24 | | 0.35 |
| Pings and pongs | 0.61 | 21, 102 | 0.45 |
| Renewals, and their answers | 0.21 | | 0.15 |
| Leases that are given back or recalled | 0.26 | | 0.05 |
| **All** | **17.3** | | **7.2** |

TCP sent 10.5 segments, so 3.3 were bare acknowledgements. A client's next request to the same server seldom comes within the 40 ms for which Linux holds one back, and no option lengthens that.

| A server's time, at 415 µs | Share |
|---|---|
| Writing sockets, with encryption | 18% |
| Reading them, decoding and checking | 13% |
| The replica, with the store's memory | 20% |
| The home | 18% |
| Sleeping and waking | 9% |
| Disk jobs | 7%, and up to 26% on the cluster's small disks |
| The rest of the runtime, and interrupts | 15% |

## What it shows

1. **Forwarded calls are the largest cost, and most are reads.** Changes explain 0.4 of them. The rest are each mount's first look at a library file or directory, of which there are 70,000. That falls only as a run goes on.
2. **The many small messages are cheap.** `Progress`, commits and releases are a quarter of the messages, and always share a packet. `Progress` took about 2% of the time, and one copy of it now serves all connections.
   To fold them into other messages would have moved the count of messages and little else, so it was not done. A commit's cost is that of applying the entry.
3. **Renewals are 2% of the writes.** To let them ride on other packets would save half of that, and shift the timing of every simulated test. Not built.
4. **Locks for reading belong to the cold start.** A home takes each once, which in a run of a minute is one operation in a hundred.

## The roofline

With these calls and notices, a client's exchange is three segments, a notice two and a half, and the servers' own traffic can fall to about one for an operation. That is 8 segments, against 10.5.
So **no change in the servers can bring the packets down to a third.** That needs fewer forwarded reads and fewer notices.

A further operation costs 218 µs where the work is already in batches. At 90,000 a second, and with half of today's fixed cost, that gives 280 µs. The aim of 160 µs needs half as many calls and entries as well.
