# A server reaches itself without a socket

Status: current.

A server's own clients reach it through queues in memory.

Each server contains two clients: the home, and the one that heals. Both called their own server as they call the
other five, over TCP and TLS. So a sixth of the home's messages were encoded, encrypted, passed through the kernel, decrypted
and decoded, to arrive in the same process. Once a server is the usual holder of its inodes' locks, nearly every operation pays that.

## The options

| Option | Verdict |
|---|---|
| The home calls the replica's functions | It would no longer be an ordinary lock holder, whose session can expire and whose grants can be revoked. The safety of forwarding rests on that. It would also hold two mutexes |
| A Unix socket without TLS | Saves only the encryption |
| Queue tasks on the other machine, as the I/O threads do | A full queue makes the sender wait for the receiver's mutex. To keep messages in order they must be queued under the sender's mutex, so two full queues would deadlock |
| **A connection in memory** | Built, in [loopback.rs](../../crates/transport/src/loopback.rs). The others were only reasoned about |

The connection is two queues behind a small mutex of their own. A machine fills one while it runs. Its thread then unlocks the
machine, and runs the receiver if that is free, or else wakes the receiver's network thread. Neither machine has changed.

## What a socket had been doing for us

- **Checking requests.** The validator ignores some log entries instead of refusing them. If the home's own replica
  skipped the check, it would accept an entry that the other five ignore. So it is still run.
- **A limit.** A connection with 64 MiB unread is dropped. Sizing a message is a good part of encoding it, so the first 256 in a queue are not
  counted. The bound is therefore 256 messages and 64 MiB.
- **Keeping the home clear of a stuck disk.** The replica may block on a read of its index. If the home's network thread ran the
  replica, it would stop reading the other five servers' replies, which are enough to commit. That one thread therefore always wakes
  the replica's thread, which is the same hop as before. I/O threads and disk threads run both machines.
- **Copying.** An item read from the index shares the memory of its whole block. Decoding used to copy it. Now the store does, or
  the home's cache would keep a block for each small item and count only the item.
- **News of the volume.** The home heard of new addresses from its own server. The main machine now passes them on.

## What it gained

`sixfold bench manifest` with 12 writers on 12 mounts and one set on tmpfs, for 6 s, four times with each build in turn. `perf stat` counted
for all six servers. The figures are for one log entry, which held about three writes.

| | Over TLS | In memory |
|---|---|---|
| Writes to sockets | 15.6 to 15.7 | 13.7 to 13.9 |
| Reads from sockets | 13.1 to 13.4 | 11.6 to 11.9 |
| All system calls | 71.2 to 72.7 | 68.1 to 69.6 |
| Context switches | 17.8 to 18.3 | 17.5 to 18.1 |
| Processor time, ms | 1.08 to 1.17 | 1.02 to 1.22 |
| Writes a second | 3,040 to 3,780 | 3,040 to 3,610 |

The two socket writes are gone, as expected, and with them 4% of the system calls. **No gain in time could be seen:** the machine had a load average of
over 100, and has no counter of instructions. Our first runs counted for each write at a fixed rate, and showed little, because the size of
the batches varied more than the saving. Messages in memory are not counted among the messages that a server receives.

## The order of the home's messages

Read leases need a client to get the home's messages in order, although several threads run the home and a link can move between I/O
threads. That held already. [server_io.rs](../../crates/transport/src/runtime/server_io.rs) now says why, and a test has four clients check it while their links move.
