# Credits for reads and for forwarded calls, and a connection for bulk

Status: current.

Streams that starved their own mount and replies that nobody read: credits, a bulk connection, a window in place of backpressure, and what had to stay.

## The problem

**A mount that reads streams starved its own small calls.** `scripts/time-slow-link` gives a mount a link of 1 Gbit/s, has `dd` read some files, and appends a line every 20 ms.
With 16 streams a line took 4 s, and with 64 the mount lost its sessions. Each stream asked for 8 MiB ahead, whatever the others had asked for, and pongs waited behind all of it. After 50 ms each
fetch was also sent to the two other servers, which made the queue half as long again.

**A client that never read its answers could make a server grow to 15 GiB.** A request of 40 bytes asks for 512 KiB. The limit for a credential was checked when a connection was
flushed, and that came after all the replies of a batch had been encoded, for all connections.

## The design

1. **A fetch of fragments spends credit, at the size of its answer.** The answer gives the credit back. A client that has none left waits, and a server drops a connection that overdraws.
   The server counts the credit from the request until the socket has taken the reply, against the credential's limit too. So a reply is weighed before it exists.
2. **Small fetches and streams have separate credits and separate queues,** in the client. In each queue the inodes take turns, one fetch each.
3. **A stream's fetches use a second connection.** It has no session and no pings. It is opened at the first such fetch, and closed after some idle seconds. While it is not up, and when it
   fails or falls silent, the fetches use the session's connection. So the log never hears of it, and there is no second failure detector.

What may use that connection follows from what needs no order. A fetch names its version, and gets that or nothing. But it must not overtake the log entry that makes that version, so a client with entries in
flight fetches on the session. An append must stay ahead of the release behind it, so it stays on the session, whatever its size. A server's healing client already has connections of its own.

## What we did not build

**Credit in bytes for every request.** The answer to a forwarded call may bring 256 leases, so its size has no useful bound.
Nor would it bound a server's memory better: a credential may open thousands of connections, so the limit that binds is the credential's. Those replies are weighed one by one as they are encoded.

**Not reading from a connection that has overdrawn,** instead of dropping it. An honest client never overdraws, and one read of a socket already holds thousands of requests.

**Granting credit in messages,** as SMB does. A fixed amount needs no message, and 2 MiB from each of four servers fills 10 Gbit/s for 7 ms.

## What it gave

`scripts/time-slow-link`, one run of 6 s each, on a machine at load 27 to 42. The link carries 119 MB/s.

| Streams | A small write before: median, slowest, ms | After | MB/s read before, after | Slowest stream ÷ mean before, after |
|---|---|---|---|---|
| 1 | 41, 338 | 6, 71 | 110, 118 | |
| 5 | 379, 768 | 7, 119 | 105, 104 | 0.95, 0.98 |
| 16 | 1,075, 4,006 | 12, 140 | 70, 111 | 0.50, 0.98 |
| 64 | 1,562, 3,883, and 12 sessions lost | 14, 106 | 33, 94 | 0.29, 0.94 |

The simulator's link has one queue for all connections, so `farm/streams.rs` shows the credits alone: the slowest write takes 0.2 s, with 5 to 64 streams. With no limit on credit it takes 0.8 s with 5.

On loopback `scripts/time-streams` showed no difference beyond the noise, which was large: two alternating runs each, at load 18 to 34. One reader of frames got 714 and 743 MB/s before and 605 and 690 after,
and one `dd` 848 and 766 before and 851 and 1,106 after. Eight readers of frames got 4,198 and 3,769 before, and 4,146 and 2,551 after. So a loss of a tenth is not ruled out.

The tests in `hostile_readers.rs` give a server's growth, in MiB:

| | Before | After |
|---|---|---|
| 16 sessions fetch cached stripes, and read nothing | 2,096 | 112 at most |
| 16 sessions read a link whose target is 12 MiB long, and read nothing | 355 | 220 |
| 8 more sessions each add and remove a million open references | 166 | 15 |

The link had been mended already: a home refuses a stored target that no operation could have made. The open references were kept in a hash table, which never shrinks, and are now in a tree.

## A window of forwarded calls

[Overload](overload.md) had four cures: timeouts that grow, a random delay of new calls (backpressure), slow start after a lost home, and a random pause before the next home (dispersal). We switched each off, and then tried a fixed number of
unanswered calls for each client and home in their place. The figures are routines ended in the tests of `crowd.rs`, with seed 1, and in brackets the fewest by any one program.

| | 960 programs, 120 s | 2,880, 240 s | 5,760, 150 s | No overload, 1,000 programs |
|---|---|---|---|---|
| All four | 19,817 (8) | 48,245 (4) | 33,568 (1) | 66,846 |
| No backpressure | 10,645 (7) | 22,279 (1) | fails | 66,846 |
| No slow start | 19,785 (8) | 40,144 (2) | 3,968 calls fail | 67,177 |
| No dispersal | 19,087 (7) | 41,904 (4) | 27,039 (1) | 66,846 |
| Fixed timeouts | fails | 22,065 (1) | fails | 66,846 |
| Growing timeouts, and two calls | 17,983 (11) | 65,458 (19) | 45,717 (5) | 4,549 |
| The same with four | 19,604 (12) | 69,986 (17) | 47,373 (5) | 6,908 |
| Fixed timeouts, and two calls | 4,308 calls fail | 59,134 (15) | 40,791 (4) | 4,549 |
| A window that every quick pong doubles | 11,699 (10) | 33,571 (5) | 26,909 (1) | 67,773 |
| **Doubled only while calls wait, and probed only after a quick pong** | 18,277 (13) | 55,537 (9) | 37,082 (2) | 67,773 |

So a window replaces three of the four. It is 8% worse in the first column, and 15% and 10% better in the next two. Five more seeds gave 17,775 to 19,630, 52,947 to 57,553 and 37,692 to 42,711.

We had rejected a window because it can deadlock: a call may wait for another client, whose own call waits for credit. Here the window follows the pongs and not the answers, so it opens whenever the home is not busy.
At a busy home, a call comes back as late within 2.4 s, and the calls that others wait for need no credit.

**Wrong guess.** With 180 clients of 24 programs, the set never recovered, in 6 seeds of 6. A call that waited for credit pinged all six servers, as any call that is held up in its queue does, and the pings kept the overload going. Without them all six
seeds end within 35 s of the load. The old cures had never ended in four of those seeds, and took over 200 s in the other two.

With real processes we saw no difference. Six servers on one core, 60 mounts and `peak` at 30,000 a second served 60% before and 56% after, with no error, in one run each on a machine at load 120.

## What had to stay

- **Timeouts that grow.** Calls fail without them, with a window or without. A window of two from each client still makes a queue longer than the fixed timeouts.
- **The standby connection.** Seeds 1674 and 3105 now pass without it, since plans are drawn differently. But in 2,000 seeds, 204 then stalls for 2 s. It is in the fixed list.
- **The threads for streams, and reading ahead outside the mutex.** Each measured worse when it was switched off. The table has the medians and ranges of five alternating rounds of `frames`, with one set, at load 17 to 41.

  | | One reader, MB/s | Eight readers beside eight writers, MB/s | A hot write meanwhile, p50, ms |
  |---|---|---|---|
  | Before credits | 649 (557-721) | 2,877 (2,089-3,126) | 3 (3-4) |
  | With credits | 608 (532-739) | 2,850 (1,322-3,127) | 3 (3-12) |
  | And no threads for streams | 660 (570-671) | 2,526 (1,529-2,620) | 6 (4-14) |
  | Or no reading ahead | 545 (519-608) | 2,768 (1,369-2,972) | 3 (3-9) |

  The ranges overlap, but the hot write was slower in every round without the threads, and so was the one reader without reading ahead. The p99 was 10 to 177 ms, and showed nothing.
  A bulk connection could go straight to a thread for streams, but large log entries would still need their session's connection to move.
- **The quotas on bytes.** Credit is for each connection, and only the quotas bound a credential that opens thousands.

## What is left

- A hostile credential can still fill its 4 GiB, with many connections. It can no longer pass that.
- Pages of items spend no credit, since nobody knows their size ahead. The limit on the bytes of answers stays for them.
- A stream that is written spends no credit, and still delays its mount's small calls. Beside 16 and 64 writers on 1 Gbit/s, a small write took 138 and 594 ms at the median, and 357 and 677 at most. More writers would pass a second.
- A mount that holds its locks, or runs with `--locking eager`, forwards nothing, so no window slows it down in an overload.
- The reads that wait for a server's disk are served in order of arrival. Credit bounds each client's share of that queue, and nothing else makes it fair.
- The credit is for each server, so a mount that streams from many sets has more under way: 12 MiB for each set.

## Credits and the bulk connection in detail

As of 01f28ed8.

A fetch of fragments spends **credit** at each server that it asks: the size of the answer. The answer gives the credit back. A session has 8 MiB, and a server drops a connection that has asked for more than
that and has not read it.

- **Small fetches and streams do not wait for each other.** A fetch of more than 128 KiB of a file belongs to a stream. Each kind has half of the credit, and a queue in which inodes take turns, one fetch each.
- **A fetch starts when four servers have under 2 MiB of its kind unanswered.** The rest of the credit is for asking the other two. So a server whose disk hangs keeps its credit, and is passed over.
- **A stream asks the other two only if some servers are much quicker than the rest.** When all are slow, the client's own link is full.
- **A stream's fetches have a second connection,** so that no small message waits behind their answers. It needs no session, because a fetch names its version. A client with log entries in flight fetches on the session
  instead, or the fetch could overtake the entry that it reads. The connection is opened at the first such fetch, and closed after 8 s without one. While it is not up, fetches use the session's connection. They are
  sent there again if it fails, or brings no byte for one to two seconds. Its answers do not count as signs of life, since the session's connection may be dead.

Large log entries stay on the session's connection, because a release must not overtake them. So **writes spend credit too,** at their set:

- A client's own write of more than 8 KiB spends its size before it is first tried, and gets it back with the answer. That covers its forwarded requests, log entries and recovery entries. Writes of up to 128 KiB have credit of their own, and inodes take turns.
- The limit is what the set has lately taken in 250 ms plus the time of four syncs, and lies between 256 KiB and 16 MiB. One more write may pass it whenever pongs show that the link has drained, so writes that wait for a lock hold up no others.
- Whatever the disks do not use of that time would be spent in the link's queue. So the limit has a ceiling, 4 MiB at first, which each round of pings raises or lowers so as to keep that queue near 0.1 s.
- The wait for credit counts towards no deadline. An outage fails a waiting write like any other.
- On a slow link even one log entry keeps the pings waiting. A server counts any bytes from a client as a sign of life, and answers `Receiving` every 0.1 s while a request is arriving.
  The client then neither suspects that server nor gives the entry up, unless the other five keep up, which shows that the slow link is the server's.
- TCP may starve one of the six connections of a full link for many seconds. So for 5 s after any `Receiving`, the client closes no silent connection to that set, and suspects no second server.
- While a mount's request is arriving, the server revokes none of its grants until 6.5 s after its last ping. The client does not count on that time. Garbage collection leaves such a writer's prepared entries alone for as long as it is heard.
- A write whose attempt has failed while its data kept the pings waiting for 2 s is forwarded from then on, at any size. A home keeps an operation of 8 KiB or more that arrives after its deadline, and answers `Kept`.
  The next try brings a new deadline and no operation. So the data travels while nobody waits for it.
