# Small files: head starts for `rm -r` and `tar -x`

Head starts for `rm -r` and `tar -x`, and how far that is from five times GlusterFS.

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
within 25 ms, it lays intents on the next 4 to 32 files (`crates/log/src/fs/clearing.rs`). They go out together and
share their syncs: 763 files took 975 syncs on one server. `rm *` goes by the alphabet, and gains nothing.

A wrong guess costs two records, and can hold up another machine's `stat` of that file for 0.1 s. So we wanted evidence
before guessing. A rule that we dropped on paper, "the name was first in its directory", would have put intents on a
database whenever its journal was deleted.

The kernel looks a file up before it unlinks it, and that `stat` would wait for our own intent. So there is one new
look, `StatBefore`, for the client that knows that it has sent no commit.

A create could not have a head start at first, since its intent carries the time of birth. It only took the next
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

## Head starts for creates

We counted an ordinary user's `tar -x` of 719 files in 123 directories. It made 3,806 records, each with a sync of its own: two for
each create or `mkdir`, and one for each of 1,239 writes and 842 changes of times. Only 39 were anything else. The kernel's requests
were ten for each name, but those that write nothing take about 15 µs each. So only the create had a round trip to give.

| | Why not, or why |
|---|---|
| Lay the next newborn's intent early, and keep its early time | A new file could look older than one written just before it, which misleads `make`. |
| Set the time right when the intent is resolved | That is saved after the create returns, so a crash could change what `stat` has shown. |
| Let the commit carry the time | No third record, but it changes the format on disk and every resolver. Not built. |
| **Set the time right beside the commit** | One more record, which shares the commit's round trip. Chosen. |

The guess is that the next file has the directory, mode and owner of the last (`crates/log/src/fs/filling.rs`). It is made
while such guesses would mostly have been right, and creates follow each other within 0.1 s.

**Our first version gained next to nothing.** A wrong guess takes two inode numbers, only one had its lock ready, and the create then waited
for a lock and for somebody else's sync. Creates took 1.4 to 1.5 ms on average against 1.6 to 1.8. With two locks ready it was 1.6 against 2.1 to 2.3, in a
slower minute, in three pairs of four.

**We first kept that second lock ready for every create.** The simulated overload then starved one of its 240 publishing programs. That test has
little to spare, for 19 of them get one file done without any of this. Now only a guess asks for the second lock, and creates that overlap are
no evidence for guessing, so an overloaded client does what it did before.

The simulator names each file by its owner, so its clients can never guess right. In the seeds that clear directories they are now told
what is coming. It checks names and links there, but not times; `round_trips.rs` checks those, without faults.

The same tree on a quiet machine, in three rounds. "After" includes [what made every write quicker](lone-writer.md#second-round), and
still had the second lock for every create.

| ms | Before (cb30123) | After |
|---|---|---|
| `tar -x` | 4,382, 3,322, 3,641 | 3,483, 3,063, 2,923 |
| `rm -r` | 2,076, 1,486, 1,612 | 1,634, 1,393, 1,420 |

The finished code, against 91e4aa4, gave 3,282, 3,512 and 3,675 for 3,836, 3,939 and 3,879, and for `rm -r` 1,514, 1,499 and 1,502 for
1,601, 1,672 and 1,866.

That is 5 to 21% less for `tar -x`, and 5 to 21% for `rm -r`, which got nothing of its own. We did not time GlusterFS again, but
**this cannot have brought either to five times.** A `mkdir`, an `rmdir` and the first file in each directory still take two round trips.
