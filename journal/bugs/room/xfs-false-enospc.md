# Small XFS disks gave a false `ENOSPC`

**Found by** the independent review of 4a7cdd4.

**How it showed.** On disks of 500 MB, overwriting a file that took 70% of the volume failed. The segments took 399 MiB for 247 MiB of fragments.

**The cause.** XFS sets blocks aside beyond the end of a file that grows by appends. The store counted them as used, and never punched them.

**The fix.** On XFS, the store allocates the blocks of each write to a segment first. That lengthens the file, so the write is no append. Unlike setting the length, it cannot cut off a second write that is under way.

**The cost.** A system call for each write to the extent store, on XFS.

**The test.** `a_segment_on_xfs_takes_no_more_room_than_its_fragments`, which is skipped where there is no XFS.
