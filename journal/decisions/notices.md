# One notice for each log entry

Status: current.

## The problem

The kernel ends `sendfile`, `copy_file_range` and asynchronous reads at its own copy of a file's size, and sends no
request. Watches kept that copy right: after its commit, each writer told each watcher through all six servers, and each
watcher sent a `stat`. We knew of three faults.

- **Cost.** An append with three followers took 84 messages, and shared appends had lost 64% of their rate.
- **Gaps.** A writer that died between its commit and its notice told nobody. Another machine's `stat` could see the new size
  while a watcher's kernel had the old one. A watcher that was cut off never learned that the servers had given it up.
- **Size.** The mount guessed at the kernel's size with eleven numbers for each file, a lock, and looks at `/proc`.

## Who is told

A prototype had only the messages and the waits. 40 writers, 3 followers, two cores:

| Who is told | Messages an append | Appends a second |
|---|---|---|
| Followers, by watches | 84 | 595 |
| **Followers, by the leader** | 11.7 | 1,455 |
| Nobody | 8.6 | 1,600 |
| Followers and all 40 writers | 41 | 897 |

So followers get every size, and appenders get none once they race.

## How a leader knows the holders

| Option | Verdict |
|---|---|
| References live at the home | A mount that takes the lock, or the next home, must learn them or wait them out |
| Grants list them, and servers send each change to the leader | Each `open` costs six more messages, and each leader keeps a table. A directory with 600 holders makes each grant 5 KB |
| **Each acknowledgement has a digest of its server's holders** | Chosen. The leader keeps nothing. It needs to know only whether one server's answer speaks for another |

A sum of hashes would be cheaper to keep than a hash of the sorted list, but a reader with many sessions could choose
ids that cancel an honest holder's.

## How a holder knows that it may be skipped

| Option | Verdict |
|---|---|
| A lease from the home | Ends whenever a lone writer takes the lock |
| One server sponsors each holder | A writer that cannot reach the sponsor cannot tell whether it still vouches |
| Messages of their own, every 0.3 s to three servers | Doubles what an idle farm sends |
| **Every pong vouches** | Chosen. It costs no message, and safety needs none: without pongs the kernel is made to ask |

A holder that can speak but not hear goes on getting vouches that it never learns of. A write would wait 0.6 s for its read
lease, and then 0.88 s for those. So such a holder tells the servers, once its kernel asks, that it counts on none.

## Who decides that appenders race

We first meant the leader to keep a timer, and to leave appenders out meanwhile. But then a machine that opens the file
during a race believes that it is being told. Now the leader only says that appends overlapped, and each holder drops its
own flag. Nothing that a leader remembers or forgets can make a holder wrong.

## `ETXTBSY` without a message for each `open`

The plan was to lease "nobody runs this" with the permissions. Then each start of a program would recall every lease on
it, and a read-only mount cannot recall anything. Instead both sides ask the servers, but only for a file that has an
execute bit or has had one. Creating a file asks nothing, and neither does running a program again within 2 s.

## The mount

While a file is open, one state machine moves the kernel's size, and any other reply that could move it is voided. The
barrier replaces the looks at `/proc` for a caller that has yet to wake. One rule replaces the lock: a size falls only to
one that was read after every finished call had begun. A refresh is answered from the notice, since the leader is waiting.

A store of no bytes would raise the size without waiting for a page. It does not move it: `fuse_write_update_attr` wants a length.

## What the checks found

The model has 54,304 states, and each of nine weakened rules breaks it. The simulator looks at every follower's kernel at
the moment of every answer, under crashes and cuts. In 300 cases it found two faults that the model could not:

- A session that was lost and called again within one turn kept its vouch.
- We took "a grant shows it committed" as proof that an entry's notice was over. But a repair commits a recovery entry that
  four servers have, with no leader. The metadata now says that its entry is a recovery's, and then the notice is repeated.

The simulated kernel found that a notice of a race could take the size ahead between an `lseek`'s answer and its
caller's waking, so that the call returned 65,536. A node with such a caller now joins no race.

An older test found that a reader in debt still cost each write one tick of 25 ms. It is now dropped at once.

[The figures](../experiments/notices.md) compare this with watches, and [what is left](unasked-calls.md) is the kernel's.

## Announcements in detail

As of 01f28ed8.

Some news is no log entry's. A client then sends a notice without a value through all six servers, and waits for four.

- **A moved directory.** A transaction shows before its last entries commit, so the mover tells the holders of `PLACE`.
  If it dies first, the entry with the new parent tells them a moment later.
- **`ETXTBSY`.** A machine takes `RUNS` or `WRITES`, and then asks the holders of the other flag. They first deal with
  the closes that their kernels have queued. Only a file that is executable, or has been, needs the question.
  A machine no longer counts once it has been silent for 7 s, or across a restart of the servers. A program's start
  waits that long for a silent writer.
  Such a file also counts the changes of its contents. Each page-in of a running program checks that count, and a new
  one kills the node.
