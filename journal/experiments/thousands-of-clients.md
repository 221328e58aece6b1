# Thousands of clients, and many sets

## The questions

1. What breaks when 5,000 clients without FUSE start at once against 96 servers, on one machine? That is 480,000 connections, so it needs 32 cores that do nothing else.
2. Do eight sets serve 300,000 a second from 2,400 clients, as four shows with directories of their own? That needs 48 servers' machines. Clients without FUSE need the fewest further ones.

## On one machine

These are single runs of a4ad545f on a quiet virtual machine of 32 cores, which allows a process 20,000 open files and has 32,768 numbers for threads. The load was `peak` at one operation a second for each client, in parts of 50 to 250 clients.
With twelve servers it had only hot writes, own writes and stats of the library, to spare threads.

| Servers | Clients | What happened |
|---|---|---|
| 96 | none | The idle servers kept 6 cores busy |
| 96 | 1,000 | **They had not all connected after 90 s.** The first thousands of connections came at about 2,500 a second, and the last at 300, with two thirds of the machine busy. Servers lost sessions with each other |
| 12 | 2,500 | All had connected within 6 s. Every call was served, and a hot write's p99 was 7 ms |
| 12 | 5,000 | All had connected within 7 s. **In the set-up, in which 100 parts made files at once, one part's calls made no progress for 30 s,** which ended the run. The machine was four fifths busy |
| 12, all killed and started | 1,500 | No call failed. The longest took 3.6 s |
| The same | 2,500 | Twice, servers could not start, and calls failed. In the run whose logs we read, the machine had no thread left |

**What broke first is that every client connects to every server,** and each server to all others. So 5,000 clients and 96 servers do not fit on one machine, and we did not try them.
A client also calls each server on a thread of its own. That is twelve threads on a studio's machine, but it was 30,000 here, and a server that cannot start a thread panics.

## Eight sets

The build was 5eb188b8, with 48 servers of 8 cores, and 2,400 clients without FUSE on 60 machines of 6. Four runs of `peak` with 600 clients each ran side by side for 20 s. The clients were new, but the servers had not been restarted since the set-up.
The hosts stole 1.3 to 1.4 cores of the mean server, and 4.4 of the worst. No answer was wrong.

| Offered a second | Served, in each show | A second, in all | Hot write p99, s | Echo, ms | The median server's packets a second |
|---|---|---|---|---|---|
| 300,000 | 76%, 56%, 72%, 59% | **196,000** | 13 to 20 | 14 | 50,000 |
| 120,000 | all, 92%, 96%, **no score** | | 0.7 to 7.9 | 12 | 44,000 |

**The target is missed.** Four times the servers served about 2.3 times what [twelve did without FUSE](where-a-hop-goes.md), on other hosts. A server's packets hardly fell with the load, so most are the price of its 2,400 connections.

- **One call failed while all servers were up.** A listing said that none of a set's six servers answered. That client's machine was starved: its timers were 4 ms late, and its echo took 60 ms, and 0.6 s at the p99. We did not trace it.
- **One of the 120 generators ended with `SIGABRT`,** with no message, after it had printed its report. We did not trace that either.
