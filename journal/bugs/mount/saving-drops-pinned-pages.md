# Saving stores dropped pages that a read had pinned

This was most of the known issue `unlock-drops-pinned-pages`.

**How it showed.** A read into a shared mapping waited, with its buffer pinned, while another thread unlocked the mapped file.
The read succeeded, and the file had zeroes where its bytes should have been.

**Cause.** The only notification that makes the kernel write a page back also drops it, pinned or not. An `fcntl` unlock, a new mtime
and the look at a possible LMDB table all used it.

**Fix.** The refresher opens the file and calls `sync_file_range`, which keeps the pages. The read dirties its page again when it ends.
A `flock`'s unlock, which had stopped saving stores because of this bug, saves them again.

| Other way | Why not |
|---|---|
| Save nothing at an unlock | [SQLite no longer needs it](../../decisions/sealed-memory.md), but programs were promised it |
| `fsync`, or just `close` | They take the inode's lock, which the caller of `utimensat` has. So that file is also opened with `FOPEN_NOFLUSH` |
| `FUSE_NOTIFY_RETRIEVE` | It does not say which pages have stores, and leaves them dirty |

**What is left.** A mount without root cannot open a file that its own user may not read. It then drops the pages, as before.
So does any mount whose refresh fails or takes too long.
`inotify` shows the mount's own `open`.

**Test.** `a_call_that_saves_stores_spares_a_read_into_their_page`.
