# Small files: head starts for `rm -r`

## The problem

Removing a tree took 2.9 ms a file, half of GlusterFS's time, and the target is a fifth. An unlink did three things in a
row: it took the file's lock from whoever had listed it, laid an intent on the file, and committed on the directory. The
last two are a durable round trip each, about 1 ms.

## Options

| | Why not, or why |
|---|---|
| Commit on the directory alone, and settle the link count later | A machine that has the file open would go on seeing a link. Holding the file's lock meanwhile hides that only until the remover dies. Not built. |
| Send the intent and the commit together, and count the transaction as committed once both are saved | It would help every unlink. But no single record would decide, so every resolver, and every look with two servers down, would need new rules. It also leaves the wait for the lock. Not built. |
| **Lay the intent before the program asks** | The protocol already lets any time pass between an intent and its commit. It helps only when we can guess the next file, but it hides the lock as well. Chosen. |

`rm -r`, `find -delete` and the like remove names in the order of their listing, and the client has that listing in its
cache. It expects the first entry after a listing, and the next after each removal. Once two expectations have come true
within 25 ms, it lays intents on the next 4 to 32 files (`crates/client/src/fs/clearing.rs`). They go out together and
share their syncs: 763 files took 975 syncs on one server. `rm *` goes by the alphabet, and gains nothing.

A wrong guess costs two records, and can hold up another machine's `stat` of that file for 0.1 s. So we wanted evidence
before guessing. A rule that we dropped on paper, "the name was first in its directory", would have put intents on a
database whenever its journal was deleted.

The kernel looks a file up before it unlinks it, and that `stat` would wait for our own intent. So there is one new
look, `StatBefore`, for the client that knows that it has sent no commit.

A create cannot have a head start as things are, since its intent carries the time of birth. It only takes the next
newborn's lock early. Two mounts of one cluster took turns at 1,200 creates each, on a busy machine: the median was
2.30 ms with that and 2.58 ms without. In a whole `tar -x` the gain is lost in the noise.

## What the simulator found

Its workload hardly ever unlinked twice in a row: 2,000 seeds used 9 head starts. Now some seeds fill, list and empty
directories, with clients that guess at every chance, and 20,000 use about 3,200. Even the 9 came with two bugs.

- A file with two names in one directory got two intents, and the first was never withdrawn. Others waited a second.
- Our own `stat` first waited for the intent to be laid. On a set that could not write, it waited for 10 s.

One failure was our set-up's. We had made the final reader guess too, so it wrote to files just before two servers were
taken away, and before it had reached all six.

## What it gained

A real tree of 763 files, on a quiet machine: three runs in turn, and one of GlusterFS. `tar` ran as root.

| ms | Before | After | GlusterFS | GlusterFS over after |
|---|---|---|---|---|
| `tar -x` | 5,113-5,541 | 4,801-5,654 | 13,039 | 2.4 |
| `ls -lR` | 126-144 | 118-130 | 13,794 | 106 |
| `rm -r` | 2,380-2,645 | 1,243-1,388 | 3,975 | 3.0 |

A tree of 2,100 files and 69 MiB, unpacked without owners and modes, took 17.3 to 18.1 s against 64.8 s, which is 3.7
times as fast. Listing it took 1.1 to 1.2 s and removing it 5.1 to 6.0 s; GlusterFS was stopped after 70 s of listing.

**So two of the three still miss five times.** We had thought that unpacking met it, because `bench smallfiles` does. But
that opens every file by its whole path, which costs GlusterFS a lookup for each directory on the way.

What is left is mostly one durable write for each call. `rm -r` makes one a file, and to be five times as fast it could
spend 1.04 ms on that and on its share of the directories; a lone write takes about 1 ms. Root's `tar` makes 6.6 a file
(two to create, 1.6 writes, times, owner and mode), and could spend 0.52 ms on each, which is the floor. Neither can be
had by saving round trips alone, while every call is saved before it returns.
