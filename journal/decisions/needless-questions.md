# What a hot write waits behind, and the questions that the mount no longer asks

Status: current.

## The problem

With 40 mounts 2 ms from their servers, a hot write's p99 in `bench peak` was fifty times the floor's, on a machine with cores to spare. The write itself took two round trips.
[A trace](needless-questions-trace.patch) joined each operation of the generator with its FUSE requests, and those with the calls that left the mount.
The slowest 2% of hot writes had spent 2% of their time on themselves. They waited for their own thread's publishes (51%), library reads (23%), other hot writes (11%) and published reads (10%).

**The first cause was that no `open` was ever recognized.** The mount asks for less when `/proc` shows an open, but knew only `openat`. The generator calls `open`, as musl does.
So every open read all the attributes of each busy directory on its way, which waits for that directory's transactions, and no cold read brought its data along.
The C library's programs were spared, and so was the generator without FUSE, which is why no test saw it.

## The changes

Each figure is the round trips that the change saves in one operation, by the trace's count of calls. Times on the traced machine meant nothing, since it was full.

| Change | Publish | Published read | Library read | Hot write |
|---|---|---|---|---|
| `open` and `creat` count as opens | 2 | 1 | 0.4 | 0.25 |
| An open's check of a file needs only leased permissions, and `StatToRead` and `StatSettled` bring that lease | 0.9 | 1.8 | | |
| A reference that nothing will cover is sent ahead: beside a create with `O_RDWR`, and beside the lookup of a name that has just changed | 2 | 1 | | |
| An extension of which only its author must hear is answered as the notice leaves | 1 | | | |
| A rename's source needs only permissions, which its creator has leased | 0.9 | | | |
| A target that the kernel did not have gets a stand-in, which also answers the kernel's second lookup | 2.2 | | | |

A lookup also looks at its caller once, where it looked up to three times.

**The early answer.** The notice to an author exists because another machine could be shown the size before the writer has woken. The writer itself has no use for it: its kernel has the size when the call returns.
Five servers have the entry by then, so no recovery drops it. Every other call, the author's own reads too, still waits for the notice. Nor can a later answer overtake the notice, since only the entries of the notice under way are answered.

**The stand-in.** The kernel checks a rename's victim only for its kind, and in a sticky directory for its owner. So a file that this kernel does not have gets a node of its own with made-up attributes, which no later lookup is given.

## What it costs

- A file that was hot within the last 10 s, and is now quiet, takes three round trips to open and read where it took one. The next time it is leased.
- A create with `O_RDWR` that never writes sends 18 messages for nothing. So does the read of a leasable file under a name that has just changed.
- Each file that a home makes has a second lease, which its deletion recalls.

## What was not taken

| Idea | Why not |
|---|---|
| Answer `ENOENT` for a rename's target, and ask nothing | Landlock and SELinux check the right to remove only if the kernel sees a victim |
| Answer `ENOENT` to the lookup before a create with `O_EXCL` | Only the caller's stack shows that the name is the path's last, and that is [a glance](glances.md) |
| Answer every second lookup of a replaced name from the first | Outside a rename's locks, another thread may have found a newer file in between. The kernel would drop that one's name |
| Spare a `stat` through a busy directory that directory's home | The check on the way and the `stat` of the directory itself differ only in the stack |
| Raise a size on the thread that got the notice | A prefetch can lock the page at any moment. The two threads of a raise are only 5% of a mount's time at the peak |
| Leave out the look at a short read | [It alone tells a ring's](parts-of-ring-reads.md). It is about 1% of a mount's time |
