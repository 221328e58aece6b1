# Finding holes

Status: current.

## The problem

The mount left `LSEEK` unanswered, so the kernel called every byte data. `cp` of a 200 GiB image that holds 8 bytes
read all its holes. The leader already knew where they are, since it keeps `st_blocks` exact.

To call a hole data costs only time. To call data a hole makes `cp` leave it out, with no error. Each choice below follows from that.

## One read, in steps

`Seek` is an ordinary read, so it has the leases, forwarding and ordering of any other. It fetches nothing for a file that has
no holes, or nothing else.

| Option | Verdict |
|---|---|
| Search to the end in one operation | Atomic. But a server lists 2,048 spans in a fetch, and an image that has been overwritten in 4 KiB pieces has one for each stripe. 100 GiB of it would take 12,800 fetches within one call's deadline, and `cp` would fail where it used to work. Not built |
| Stop where the cache's knowledge ends, and say so | Chosen. The client goes on from there. The place that it gives was a hole, or data, at the last step. If the file is cut between two steps, the search for a hole starts again |

## Stores that are not saved

A store into a mapped hole exists only in one kernel's page.

- **On another machine,** the seek recalls that machine's page lease, as a read does.
- **On the same machine** no lease is in the way, and the kernel writes nothing back before an `LSEEK`.

| Option for the same machine | Verdict |
|---|---|
| Sweep the pages, which saves them | Exact. But it drops a running program's pages at each seek, and a drop loses the stores into pinned pages. Not built |
| Call the whole file data | Safe, but one mapped header would hide every hole |
| Call data all from the first to the last page that could have a store | Chosen. It drops nothing and waits for nothing new. It covers every node of the inode |

## Figures

A debug build, six servers and two mounts on four cores of a busy machine.

| | Time |
|---|---|
| Making the 200 GiB image, copying it from the second mount and checking the copy | 0.26 s |
| `SEEK_DATA` on the second mount, in a file of 1,000 runs, at first and 1.5 s later | 25 and 17 µs |

`posix/holes.rs` compares seeks on two mounts with a model, and makes them beside unsaved stores. Without the span of pages, it finds no data there. The simulator's `farm/holes.rs`
has more extents than one fetch brings.
