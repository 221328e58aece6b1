# `stat` left out stores that `read` showed

**Found by** a model that tested files' contents on real mounts.

**How it showed.** A program sized a file with `ftruncate`, and filled it through a mapping. `tar --sparse` exited 0 with only zeroes, on that mount and on another.

**Cause.** GNU tar takes a file with no blocks for one hole. `read` saves a mapping's stores first, and `stat` did not.

**The same elsewhere.** The mtime was old too, so rsync and incremental backups would skip the file. The size cannot change by a store.
`SEEK_DATA` counted every page that might have stores as data. So `SEEK_HOLE` could give the very same offset once those pages had been dropped, which was `seek-hole-at-data`.

**Fix.** The answer to a `Stat` says whether the file has an exclusive page lease. If so, a file that is not empty shows at least one block.
`lseek` flushes this machine's stores first. In a set that can only be read it does not wait, and the pages count as data.

**A wrong turn.** Our first fix had a `stat` flush this machine's stores, or recall the other's, as NFS does. That made the mtime right too. But a model that tried to break it lost data with no fault:
an `ls -l` elsewhere now dropped pages that an `O_DIRECT` read had pinned, and 6 of 12 files had zeroes. The flush also broke a mapper's `F_SETLEASE`, which killed it.

| Other way to a right mtime | Why not |
|---|---|
| Show the present time for a leased file | A load would move the mtime, and it would go back afterwards |
| Ask the holder to flush, and let it keep its lease | Not built, and the one to try next. It needs a new message, and `fs.leases-enable=0` |

**What is left** is the mtime, as the known issue `mtime-behind-stores`.

**Cost.** tar's own read saves the stores, so it says that the file has changed, and exits 1. A file that is all hole shows a block while it is mapped to write. A leader of release 0.2.0 does not set the new field, so the fix starts once the servers run the new program.

**Tests.** `a_stat_on_any_machine_allows_for_unsaved_stores_and_leaves_their_pages`, `a_stat_in_a_set_that_can_only_be_read_does_not_call_unsaved_stores_a_hole` and `a_load_from_a_mapped_hole_leaves_it_a_hole`.
