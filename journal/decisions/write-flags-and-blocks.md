# `RWF_APPEND`, `RWF_NOAPPEND` and `st_blocks`

Status: current.

`RWF_APPEND`, `st_blocks`, and what `mount -o` means.

## The flags of a write

An append must land where the holder says that the file ends, so the mount ignored the kernel's offset whenever the descriptor had `O_APPEND`. That made
`RWF_NOAPPEND` append. The reverse was worse, and we had written it down as an edge: `RWF_APPEND` arrived as a plain write at the kernel's old size, and overwrote what
another machine had appended.

`fuse_write_flags` in `fs/fuse/file.c` sends the descriptor's flags and adds only `O_SYNC` and `O_DSYNC`. The other two flags show only in the offset.

| Option | Verdict |
|---|---|
| Judge by the offset alone | We cannot be sure of the kernel's size, because it drops answers. A true append that was taken for a positioned write would destroy data |
| Read the caller's `pwritev2` from `/proc/TID/syscall` at every write | Three system calls for each write, and a wait until the caller sleeps |
| Read it only if the offset leaves a doubt that matters | Built first, and left two wrong answers |
| Read it for every write but a plain one below the kernel's size | Chosen |

The first version skipped the read if an `O_APPEND` write came at the size that we expected the kernel to have, or if the mount held the lock and the offset was the true end. Under `strace`,
200 sequential writes, 200 rewrites and 200 appends by one user then read that file twice in all. But `RWF_NOAPPEND` at exactly the kernel's old size still appended. And `RWF_APPEND` at the
true end was sent as a positioned write, which could land on another machine's append if the mount lost its lock meanwhile. We took the slower and right way: every append and every write
that may extend a file now costs a read of `/proc`.

Where `/proc` does not show the call, as for `io_uring`, the descriptor's flag decides. The kernel gives us nothing else.

## `st_blocks`

A write added all its stripes to the count, and only the size capped that. So a sparse file grew with each rewrite, and a punch gave nothing back. To be exact, the
holder must know which of the stripes that it touches are holes.

| Option | Verdict |
|---|---|
| List the holes in the head | Every record would carry a list with no bound |
| Keep a map in the inode's items | A second copy, on disk, of what the servers' extents say already |
| Count the extents at each `stat` | It moves a cost without bound to the commonest call |
| Cache the servers' extents | Chosen. Nothing new is stored or sent |

The count itself settles a file that has no holes or no data, and everything past the end. The cells that come with a grant, or for the ragged end of a write, bring their extents. So a
further fetch is needed only to write, punch or truncate inside a sparse file where the cache knows nothing, and one fetch brings a page of extents. The tests that count round trips
did not change.

## Why the checks missed it

No test called `pwritev2`. The documents called `st_blocks` an upper bound, so no answer could be wrong. A cluster test now follows a sparse file through 300 changes from two mounts, and
the simulator's census compares each file's count with a server's extents. That caught a planted miscount.
