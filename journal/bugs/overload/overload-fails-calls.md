# A heavy overload failed calls, ended healthy leases and outlasted its load

**Found by** the independent review of 4a7cdd4, among the limits that our own documents admitted.

**How it showed.** In the simulator, with servers that take 1 ms over each message. With 3,840 programs of which a quarter make files, thousands of calls got `EROFS`. The calls of 240 mounts
still hung five minutes after the load had stopped. Sixty mounts got `EIO` from disks that took a second. And with some homes for the two busy directories, healthy holders lost hundreds of grants.

**Causes.** We counted each server's messages by kind, second by second. There were seven.

| What happened | Fix |
|---|---|
| A mount with a write and only four servers asked for the lock, for the sake of any reads. Every new mount passes through that state while its hellos are answered, so a whole crowd joined the lock's queue. With slow disks each holder needed 2.5 s, and the last waited over 100 s | The write waits for its fifth server, and the reads go to the home |
| Only forwarded calls were limited, and not deciding votes or anything under a mount's own lock. Nor was there any limit before the first slow pongs | Calls and whole transactions wait at a gate, which starts at four places |
| Even one call from each of 240 mounts is too much | A place rests, for longer as the queue grows. So does a call that comes back late |
| Mounts kept pinging a server that had not answered, and after 3 s reconnected. One server's turns grew from 6 s to 24 s on hellos and pings alone | A server that was busy gets no ping for 1.5 s after an unanswered one, and keeps its connections for 15 s |
| A session that began in a queue took that queue for distance, and never saw an overload | At most 0.2 s counts as distance |
| Mounts left a swamped home after a moment's silence, and the next home then took hundreds of locks from it. Its lease shrank in each lull | A busy server is suspect only after 3 s, and homes take the longest lease while any server has a queue |
| Garbage collection goes by the fifth quickest server. It aborted the transactions that waited for the slowest, and took that home's locks to do so | It leaves living clients' intents alone while any server has a queue |

Besides, a call's 100 s now start again while the set is slow, and two servers that fall silent with a queue make no outage for 15 s. [The design](../../../docs/design/homes.md#overload) has the rules.

**Cost.**

- A mount's fifth concurrent call to one home waits for a ping's round trip, and so does each doubling after that. Throughput on real processes was not measured.
- An outage that begins within 4 s of an overload gives its error after up to 15 s, where it was 5 s, unless the servers' machines refuse the connections. A home that dies then keeps the others out for 3 s.
- A mount that is over 0.45 s away from its servers behaves as in an overload for its first seconds. [The gate had bugs of its own](gate-holds-calls-back.md).
- One new field in a reply.

**What remains.** A server that says nothing cannot be told from one that is paused, and two paused servers must give an error. Nothing holds back first hellos or signs of life, so a crowd whose hellos alone keep two servers
silent for 5 s still gets that error. [Mounts that were streaming](overload-by-streams.md) and [long queues for a lock](../file-locks/long-lock-queue.md) were mended later.

With 960 programs that make and move files, the calls under way took 130 to 250 s to end on several seeds. The servers can do about ten such routines a second, so most of that is work.

**Tests.** `crowd/overloads.rs` and `an_overload_ends_no_healthy_lease_wherever_the_directories_have_their_homes`, in the simulator.

The review also saw 600 mounts get `EIO` from a quick restart of all servers, on a badly overloaded machine. `a_quick_restart_of_all_servers_under_600_clients_fails_no_call` has that load, in the simulator. We have not repeated it with 600 real mounts.
