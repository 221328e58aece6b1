# Reading ahead without `FUSE_ASYNC_READ`

A cold mapping reads about as fast as it did, once the mount reads ahead itself.

Without the flag, the kernel waits for each of its own reads of 128 KiB. So a page-in that continues a run of served pages now fetches
as much as that run has, up to 1 MiB. The rest is kept for the next page-ins, and is dropped at any change, write-back or gap in the lease.

One program touched every page of a cold file of 48 MiB, in order. Six servers with their data in memory and two mounts shared four cores, on a
machine with a load average of over 100. There were nine files in each case, and the cases took turns.

| | Median MiB/s | Range |
|---|---|---|
| With the flag, as in 1bebff9 | 316 | 251 to 367 |
| Without it | 270 | 248 to 320 |
| Without it, reading ahead | 332 | 262 to 391 |

The first row is a release build, and the others are the tests' build. The ranges overlap, so only a large loss would have shown.
A slow link was not tried. There a mebibyte costs one round trip in place of eight, but nothing overlaps with the program's own work.
