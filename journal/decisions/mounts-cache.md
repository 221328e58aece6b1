# A mount's cache is a share of the memory, on two shelves

Status: current.

## The problem

The cache was 64 MiB on a render node with 128 GB. A file that passed 16 MiB lost all its data, and after 5 s of rest the cache shrank to an eighth, or to nothing. So a texture was fetched again for every frame.
And `ls -l` of 2,000 frames made 6,000 round trips while one frame a second was added.

## What was chosen

| Question | Chosen | The other way, and why not |
|---|---|---|
| What goes first? | Data before inodes. Data that has been read once goes before the rest, while it has over a quarter | One order by last use, in which any stream flushes all. Or a clock, in which a stream of twice the cache does |
| And within a large file? | Whole runs, from a hand that goes round | The highest offsets, which suits a loop over a movie, but pins the start of a texture for good |
| A file that is being written? | It keeps 16 MiB, as before | All of it. Fresh pages slow the writer, and few read it back |
| After five minutes? | The lock and leases go, and a large copy stays. The next lease's version shows whether it is good | Keeping the leases, which cost the servers memory |
| What is pressure? | Less than a tenth of the memory is available, by `/proc/meminfo`, once a second while the cache is over 16 MiB | `sysinfo`, whose free memory is always low once the page cache is full. Stall times come only after the harm |
| `st_blksize` | 1 MiB for an empty file, and 64 KiB as before for any other | 1 MiB for all. Python fills its whole buffer to read one byte, so each small random read would fetch sixteen times as much |

A read whose data is cached is now answered without a call, as a `stat` is. Fetching ahead has an operation of its own, so that it does not count as a first read.

## A busy folder

We expected the listing to lose its entries' attributes. It kept those. What it lost was the folder: nothing that has changed in the last second is leased whole, so each name was a lookup at the home, and each path through the folder a `stat` there.

The home now counts each client's reads of a directory since its last change. The sixteenth brings a whole lease and the next 1,024 names. So a writer pays one recall only where a reader has paid sixteen round trips, and a directory that changes
all the time is never leased. The client cannot count this itself, since it does not see the changes. At first four fifths of the round trips went, and no more: a create's last step is deferred for 200 ms, and no lease is given meanwhile. Such a reader now has it sent.

## Fetching ahead

A walk begins after three listings in a row of directories that earlier listings had shown, and then fetches two more for each. A player begins at its third numbered file, and gets as much of the next two as it read of the last, so a scan of headers stays cheap.
Files under 5 s old start nothing, since a look at the next would take its lock from the renderer.

[The figures](../experiments/everyday.md) are with those of the other changes.
