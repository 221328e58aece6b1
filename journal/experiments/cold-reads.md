# Cold reads of small files

Why a cold job and a cold tree were slow, contents that come with a lookup, and what stays over the budgets.

## The problem

With [homes](../decisions/homes.md), a job's cold start was slower than at 79eb0a9, and a cold tree was slower than at 44b5a01. Both met the budgets: one request for a file's lookup, and one for its contents.

**The job** has 31 mounts read the same 1,000 files of one directory. A directory's files share a home, and a profile showed one I/O thread of that server busy 95% of the time, on a machine that was half idle.
It spent about 50 µs on each of 62,000 requests, and no function had over a twentieth of that. Before homes, the same work had been spread over six servers.

**The tree** is read by one program, one file after another. The first lookup in a directory already brought the attributes of all its files. But each read then went to the home, and from there to four servers.
At 44b5a01 the contents came with the grants, in one round trip.

## Options

| | Verdict |
|---|---|
| Every lease on a small file brings its contents | A `stat` would read from four disks and send up to 128 KiB. Not built |
| The mount fetches a small file from the servers itself | One round trip, but four requests, and 31 mounts would each read the disks. Not built |
| A second I/O thread for the first 80 clients | The home's mutex would then be the limit. Not built |
| **The lookup of an `open` for reading brings the contents** | Chosen. No request says what a lookup is for, but `/proc` does. The mount reads that only when it has to send a request anyway |
| **Read the small files of a listed page ahead, once a program has read two of them** | Chosen. This one is a guess. It serves `tar`, `cp -r` and `grep -r`, in whatever order they read. A wrong guess wastes at most 8 files for each that is read |

## What it gave

These two pairs of runs of `scripts/time-all` were on a machine that others kept busy.

| | Before | After |
|---|---|---|
| A job's start, cold, s | 3.2, 4.4 | 2.3, 2.4 |
| Reading a tree, cold, s | 4.1, 3.5 | 3.4, 2.7 |
| the same, warm | 1.4, 1.2 | 2.3, 0.9 |

## What stays over the budgets

**A listing of 1,000 files with their attributes** was 7 requests, and is 5. Three had been for names, because a request brought 511 and a listing takes 256 at a time. A request now brings 1,023. The attributes still come 256
files at a time. Each cold file costs its home twelve messages, and one lookup after a glob is enough to start a page, so a larger page would let a program that opens one frame have a whole sequence locked.

**A subdirectory of a large directory** takes one request for the name, and one to the subdirectory's own home. Only that home can lease it, and the same request brings the names that the walk needs next.

**A `stat` through a directory that others keep changing** costs a request for that directory, where an `open` costs none. The kernel's check of the directory's permissions is a `GETATTR`, and so is the `stat` itself.
If the directory is the path's last name, the answer is shown to the program, and its times must be current. We could read the path from the caller's memory. But a symlink or a bind mount elsewhere
can make any path end at that directory, without the mount seeing a request, so no path proves that the answer stays hidden.
