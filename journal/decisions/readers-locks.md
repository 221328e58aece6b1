# File locks for a read-only credential

Status: current.

## The problem

File locks are items of their inode, so taking one is a write, and a read-only credential got `EPERM`. SQLite, HDF5 and
`qemu-img` lock what they read. None of them could open a file on a review machine.

But such a credential is given to machines that are trusted less. A viewer that is left open there must not stop the farm's writers.

## The options

| Option | Verdict |
|---|---|
| Grant the lock on the mount alone | It keeps no writer out, so SQLite would read half a transaction with no error. Not built |
| An ordinary lock | Its holder stops a writer for as long as it keeps pinging. Not built |
| A lock that ends after a fixed time | A long reader would fail although nobody wants its file. Not built |
| An ordinary lock that a writer may take away, once it has been kept out for 10 s | Chosen |

To be ousted is [a lost lock](lost-lock-is-a-crash.md) like any other, so the reader's mount is cut off until the program lets go.

## The parts

**Telling a reader's lock.** A read-only client counts its serials from 2^62, and the servers accept no others from it. The serial is
already in each record's key and in every answer about a lock, so no record has changed. The home stores the lock, since the
servers give a reader no exclusive grant. A reader may not name the bytes that stand for a page lease, not even in an unlock:
two unlocks could otherwise carve one out of a `flock`. Readers get half of a file's table.

**Who keeps the time.** We first meant to store in the inode since when a writer had been refused. No rule for clearing that mark
held up. If any exclusive grant clears it, SQLite's own `RESERVED` and `PENDING` locks do so at each try. If a moment without
readers clears it, a reader that lets go for a millisecond starves a writer that polls. If nothing does, one refusal today ousts
an innocent reader tomorrow. So the writer's mount keeps the time. A waiter adds up the time for which only readers were in its way.
Tries that do not wait count together while they are at most 5 s apart, or meet the very same lock.

A writer that tries less often, against readers that keep changing, is never let in by force.

**How the reader knows.** An ordinary lock is sure for as long as pongs say so. A reader's can go at any moment, so it is always
in doubt: after each read, the mount looks for all its locks. A read lease answers that with no message, unless the locked file
has just changed. So nothing about safety rests on the 10 s, or on a new clock. A warning in advance would spare those looks, at the
price of a second lease protocol. We have not built it.

## Figures

In the simulator, a reader that always takes a new lock before it frees the last kept a writer out for 10.00 to 10.07 s, whether
that waited or tried every 0.1 s.

On a real mount, h5py and `sqlite3 -readonly` open their files. These are single runs of a debug build on a busy machine:

| | Read-only credential | Ordinary one |
|---|---|---|
| A cached read while the mount holds 0, 1, 10 and 100 locks | 35, 28, 114 and 457 µs | 17, 94, 24 and 48 µs |
| A lock and its unlock | 6.1 ms | 4.1 ms |

So each lock that a read-only mount holds costs each of its reads about 4 µs in that build.

## What it gives up

A read-only credential can now make the servers store something: a record for each lock, and its cached replies. An honest mount
stops at 65,536 locks. The servers limit them only for each file. Like any client, a reader also takes away the lapsed lock of a machine that has fallen silent.
