# `stat` left out stores that `read` showed

**Found by** a model that tested files' contents on real mounts.

**How it showed.** A program sized a file with `ftruncate`, and filled it through a mapping. `tar --sparse` exited 0 with only zeroes, on that mount and on another.

**Cause.** GNU tar takes a file with no blocks for one hole. `read` saves a mapping's stores first, and `stat` did not.

**The same elsewhere.** The mtime was old too, so rsync and incremental backups would skip the file. The size cannot change by a store.
`SEEK_DATA` counted every page that might have stores as data. So `SEEK_HOLE` could give the very same offset once those pages had been dropped, which was `seek-hole-at-data`.

**Fix.** The answer to a `Stat` says whether the file has an exclusive page lease. If so, and the caller is in a `stat` or is hidden, the mount flushes its own stores or recalls
the other machine's, and asks again. NFS does the same. `lseek` flushes too. In a set that can only be read neither waits: `stat` shows at least one block, and the pages count as data.

| Other way | Why not |
|---|---|
| Only show one block for a leased file | It leaves the mtime |
| Show the present time for a leased file | A load would move the mtime, and it would go back afterwards |
| Have every `Stat` wait for the lease at the leader | The kernel also asks under the inode's lock, to check permissions, and so does the mount within a notice |

**Cost.** None for a file without the lease. Otherwise `ls -l` waits for the stores, takes the mapper's pages away if it runs on another machine, and waits 7 s behind a dead one.
A leader of release 0.2.0 does not set the new field, so the fix starts once the servers run the new program.

**Tests.** `a_stat_on_any_machine_counts_the_stores_that_a_read_would_show`, `a_stat_in_a_set_that_can_only_be_read_does_not_call_unsaved_stores_a_hole` and `a_load_from_a_mapped_hole_leaves_it_a_hole`.
