# The runtime on tokio, and why the hand-made one stays

Status: current.

Four runtimes on tokio, timed against ours, and the narrow gain for which ours stays.

## The problem

[Our runtime](runtime.md) is a mutex, epoll and threads of our own. We use well-kept libraries for all but our own idea, so the runtime may stay only for a measured gain. Nobody had
built the alternative.

## The designs

The commit "Try the runtime on tokio, in three designs beside the hand-made one" has the code, and the next commit removes it. Each connection is a task that reads, decrypts and decodes, and
encodes, encrypts and writes. Each machine is a task that is fed by a channel. Syncs and most other disk jobs use `spawn_blocking`. Two choices then give four designs, one more than that subject says.

| | Threads of a server | Who runs a machine, or writes to a socket |
|---|---|---|
| `tasks:4` | One multi-threaded runtime with four workers | Only its task. This is the usual way to use tokio |
| `tasks:0` | A current-thread runtime for the replica, and one for the home and the clients' connections | Only its task |
| `inline:4` | As `tasks:4` | The sender if the machine or the socket is idle, and otherwise its task. This is our own rule, on tokio's scheduler |
| `inline:0` | As `tasks:0` | The same |

All keep our handshake, acceptor, buffers, credits and [connections in memory](loopback.md), and the pools that limit streams and healing. They keep the timerfd too, since tokio's timers count in milliseconds.

## The figures

One program held all the runtimes, and an environment variable chose. `PEAK_CLIENTS=200 scripts/time-runtimes` of that commit ran each three times, in an order that rotated, on a virtual machine with 32 cores
and nothing else to do. There were 12 servers. The first four loads ran for 3 s each. `peak` ran cold for 6 s, with 200 mounts, 10,000 operations a second and 4,096 files in the library. Every answer passed its check, and all of `peak` was served.

The table gives the range of the three runs. Bold is wholly worse than the hand-made runtime's range, and italic wholly better. µs is the servers' processor time for an operation. The mounts are on the hand-made runtime, except in the last column.

| | Hand-made | `tasks:4` | `tasks:0` | `inline:4` | `inline:0` | `inline:4`, mounts `inline:0` |
|---|---|---|---|---|---|---|
| `lone`, p50 in ms | 0.95-1.02 | 0.90-1.11 | 0.96-1.18 | *0.88-0.94* | *0.80-0.90* | 0.89-0.97 |
| µs | 1,158-1,222 | **1,275-1,647** | **1,502-1,806** | 1,116-1,218 | *981-1,128* | 1,139-1,228 |
| `manifest`, thousands a second | 11.0-11.9 | 10.9-12.5 | 11.2-12.4 | *12.6-13.2* | **9.4-10.8** | 11.6-13.5 |
| µs | 315-326 | **392-444** | 296-320 | **379-391** | **344-399** | **370-427** |
| `rename`, a second | 3,225-3,605 | 3,102-3,586 | *3,808-3,999* | 3,227-3,866 | 3,155-3,524 | 2,952-3,879 |
| µs | 2,711-2,971 | **3,198-3,570** | *2,581-2,675* | **3,135-3,412** | 2,787-3,147 | **3,102-3,572** |
| `frames`, MB/s written | 172-214 | 146-197 | 196-215 | 172-193 | 193-227 | 170-238 |
| MB/s read | 2,155-2,318 | **1,743-2,149** | 2,210-2,287 | 2,070-2,270 | 2,090-2,359 | 2,044-2,486 |
| `peak`, hot write p50 in ms | 3.1-4.5 | **6.6-8.1** | **4.7-5.8** | 3.4-4.9 | 3.7-10.8 | 3.3-8.8 |
| Hot write p99 in ms | 38-65 | **95-140** | **93-166** | 53-93 | **100-283** | 58-124 |
| µs | 976-999 | **1,045-1,082** | 942-995 | **1,075-1,116** | *909-973* | **1,051-1,125** |

A mount's processor time under `peak` was the same on both: 967 to 1,055 µs an operation on ours, and 968 to 1,061 on tokio.

**Lines.** The version on tokio has 955, of which 827 are code. It would replace 1,284, of which 986 are code: `runtime`, `links`, `io_thread`, `io_threads` and `read_ahead`. It has fewer comments than it would need.
What goes is the I/O threads, and the moving of a stream's link between them.

**Tests.** Of the 24 tests of the runtime, the current-thread designs pass all. The multi-threaded ones fail `a_delegate_neither_waits_for_a_stuck_main_machine_nor_queues_for_it_without_limit`: while the replica is stuck, the home stands
still too. We suppose that the worker which waits for the replica holds up other tasks, but did not trace it. We ran no fault test of a cluster on tokio. In all four designs a reply
counts against its quota only once it leaves the connection's channel, so the channel would need a bound of its own.

## The verdict

**The hand-made runtime stays, for a gain that is measured but narrow.** The figure that matters most is the p99 of `peak`. Three of the four designs have medians of 1.8 to 4.8 times ours there.
The fourth, `inline:4`, is within the noise on that figure, and is 8% quicker for a lone write and 10% for a hot file. But it costs the servers 10% more processor time under `peak`, and 18 to 19% more under `manifest` and `rename`,
and it lets a stuck replica stop the home. It also keeps the mutex and the rule that the sender does the work, which are the subtle parts of ours. About 160 lines of code do not pay for that.

## A wrong guess, and what is not known

We had taken a channel between each socket and the machine to be plainly slower. In a closed loop it is not: `tasks:0` renames faster than our runtime, and for less processor time.

These are three short runs on one machine, where servers compete with mounts for cores. We tried only four workers, and nothing on separate machines. A server with cores of its own may not miss the processor time
that `inline:4` costs, so that is the design to try again if one thread's encoding and encryption become the limit.
