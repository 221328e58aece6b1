# What a loaded server does with its time

## The question

[On 42 machines](where-the-time-goes.md) each server levelled off with no thread full and cores idle. What does a message cost, and what caps their rate?

These are one set of six servers at a9e533dc, 2 ms from their clients, encrypted, on a virtual machine whose 32 cores were all busy with other work too. That is like a host that steals time, and it inflates every figure in µs.
The machine has no hardware counters. The counts come from `perf stat`, and from counters in a scratch build.

## The account

`peak` ran through 40 mounts at 6,000 operations a second, which is 1,000 a server. An operation cost the servers 580 µs and 14 messages.

| For one operation | Count | Share of the time | So each, µs |
|---|---|---|---|
| Writes to sockets, with encryption | 4.5 | 17% | 22 |
| Reads, with decryption | 3.7 | 9% | 14 |
| Sleeps in `epoll_wait` | 2.3 | 8% | 19 |
| `futex`, for mutexes and the pools of disk threads | 1.5 | 4% | 15 |
| Syncs of the write-ahead log | 0.44 | 10% | 130 |
| Other disk jobs | | 5% | |
| The home | | 13% | |
| The replica, with the store's memory | | 16% | |
| Decoding, checking and encoding | | 9% | |
| The rest, mostly interrupts and the runtime | | 9% | |

It also took 15.5 system calls, 4.7 context switches, one page fault and about 300 allocations. The allocator has 7% of the time, spread over hundreds of callers: none has more than 0.5%.
No function of ours has more than 1.2%. A request that takes a few µs in a loop takes tens here, so we take the profile for cold caches. What lowers that is more work for each wake-up.

## What caps the rate

With 120 clients without FUSE and 12,000 operations a second on offer, 80% were served. A server then used 0.65 of a core.

| | The replica's mutex | The home's |
|---|---|---|
| Held, of the time on the clock | 66% | 43% |
| Threads had to wait for it, a second | 79 times | 80 times |
| For so long, each time | 3.6 ms | 4.1 ms |
| So some thread waited, of the time on the clock | 28% | 33% |

**The two mutexes together were held for longer than the whole server ran.** A holder writes to sockets, each write wakes another process, and that process often takes the holder's core.
The fair unlock then hands the mutex to a thread that is asleep, and it stays held until that thread has found a core. So a server is full when its threads are far from it.

## The messages

These are for one server and one second of that run.

| | Messages | Writes to sockets |
|---|---|---|
| To clients | 6,300 | 3,750 |
| From its home to its peers | 7,300, of which 3,700 entries, 2,400 commits and 600 requests for locks | 2,340 |
| To its peers' homes | 4,700 | 1,260 |

Acknowledgements already share packets, because they share syncs. A home's entries hardly do. Packets to clients cannot: each client asks a given server a dozen times a second.

## The roofline

A forwarded call needs one read, one write and a share of a wake-up, or about 40 µs at these prices. An entry needs its six stores to apply it, and a share of ten packets and six syncs.
If a server sends 1,000 waves and syncs 400 times a second, those cost it 0.23 cores at any load, which is 30 µs an operation at the peak's 7,500. The two state machines and their encodings take 220 µs today.
So no runtime can bring an operation under about 300 µs on such a machine. The rest must come from fewer calls and entries, and from caches that stay warm.
