# Which bugs are limits

Status: current.

**The rule has since become stricter.** A cure that was turned down, or that costs speed, no longer makes a limit: only a failed attempt does, or a proof that any cure breaks another promise.
So `silent-munmap`, `cut-without-a-hold`, `mtime-behind-stores`, `stat-in-doubt`, `revert-in-an-outage`, `overlaid-backup`, `inode-number-reused` and `one-sets-restore-loses-both-versions` are known issues again, until each has had its attempt. `cut-without-a-hold` has [had its own](what-cuts-leave.md), and is a limit again.

## The problem

The worst known issues had been called the kernel's, the same as on ext4, or impossible, each by whoever had failed to fix it. Such a verdict ends the search, so it needs a second reader.
A model that had written none of the arguments tried to refute each, by an implementation or by a refusal.

A case is a [limit](../../docs/limits.md) only if ext4 or POSIX allows the same, or if no cure is left. Two kinds of cure do not count: one that harms plain use of cp, rsync, tar, git, compilers,
Python or SQLite, and a further trick on the kernel, since each earlier one made a new bug. **Four limits rest on that rule, and are not impossible in the strict sense.** They are marked †.

It read `fs/fuse/file.c` of a kernel from after 6.16, and excerpts of the other functions named below from several versions, but none of 7.3. It ran ext4 on Linux 7.3, on a loop device whose backing store was full.
POSIX was checked against quotations. The arguments about servers are reasoned, and no cure was built but the first below.

## What fell

| Case | The argument | Why it falls | Now |
|---|---|---|---|
| `cut-without-a-hold`, behind a write of over 8 MiB | The kernel's | The mount chose to [give its hold up](../bugs/mount/turns-wait-too-long.md). It can wait, as ext4 does | Fixed, by deleting that rule |
| `unnoticed-restore` | A reverted set equals a paused one, which must serve while the others are down | That covers only an outage, and in its test the other set is up. Every mount needs a new session after a revert, which could wait for an audit. The other objection was that a lying writer could then stop a set. That would be a clear stop, which is better than a wrong answer | [Fixed](audits-before-sessions.md). The limit `revert-in-an-outage` is left |
| `reader-misses-a-revert`, within 0.7 s | Too costly | [Its own entry](borrowed-receipts.md#every-answer-lends) names the cure: receipts in every answer | A known issue again, with a new test |

`an_append_behind_a_long_write_is_right_beside_a_truncation` failed on its first seed before the fix, with a position that was 1 GiB too high.
The cost is the long wait `truncation-behind-a-long-write`, which was once measured at 4 s for 300 MiB. To have the write's next piece stand in for the hold would avoid that wait.
We did not build it: the kernel raises its size to the end of the earlier pieces if the rest fails, after the hold has vouched for all earlier calls.

## The kernel's

| Limit | What was tried | Why it stands |
|---|---|---|
| `append-position-beside-a-write` † | A count of 0, so that the caller writes again | Injected with `strace`. `echo` repeats, but `cat` and `dd` fail with `ENOSPC` |
| | Asking for a restart | `fuse_dev_do_write` rejects every error from 512 up |
| | Failing only the later `lseek` | `fuse_file_llseek` asks nothing for `SEEK_CUR`. Without seeks at all, Python's `RotatingFileHandler` fails |
| | The write-back cache, which asks for the size first, on a mount with `sync` | That would be durable, contrary to the first argument. But it asks before it takes the inode's lock, so two machines still get one end |
| | [A token for the end](append-positions.md) | It was exact on a toy. But it holds every shared file's lock on all machines but one, and gave 334 appends a second |
| `append-position-after-a-pause`, which now includes `append-in-a-gap` | Failing just these appends, which the mount can recognize | `>>` would fail after a pause, and `stdio` drops its buffer. That trades a position for lost lines. `generic_write_checks` fixes the position before any request, so nothing can wait |
| `cut-without-a-hold` †, the rest | Keeping each rival truncation in the kernel, behind a locked page, until both kernels have the size | It might work. It is a new trick, and an empty file has no page |
| | Waiting for a hold behind a slow fault, or behind stores | Those waits can be circles. To fail instead would fail a plain `>` on a busy machine |
| | For `FIONREAD` in `raise-behind-cut`: failing the page-in that keeps the size low | It would kill a program for a sound load, to correct a call that few programs make on files |
| `short-cut-kills-a-mapper` | Making the appender wait for the silent mount | A dead machine would hold the file for ever. `filemap_fault` compares with its own size first, and a false size misplaces appends |
| `read-into-mapping` † | Opening without direct I/O, so that `mmap` drops nothing | Writes would tear at the edges of pages. And another machine's use still drops a page whose pin the mount cannot see. Only refusing all shared mappings ends it, which SQLite needs |
| `local-locks` † | A BPF program on the security hook `file_lock` | It could refuse, and our kernel is configured for it. We did not load one, since it binds the whole machine. It would be a new trick, would not work on every kernel, and would break `flock DIR` on a single machine |

## As on ext4, or by POSIX

| Limit | What was tried | Why it stands |
|---|---|---|
| `silent-munmap` | Reserving room at each page-in, or keeping refused stores in the mount | Either ends the loss on a full set, [at the cost of readers](stores-on-a-full-set.md). Neither helps a silent mount, and `fuse_vma_close` returns nothing. On ext4 over a full backing store, `munmap` gave 0, `fsync` gave `ENOSPC`, and the store was lost |
| `failed-write-lands` | A second step that a reader can void | It would work, for a round trip in each forwarded change. So this is a limit only because ext4 does the same. There a failed `O_SYNC` write was absent for `O_DIRECT` and landed later. Another was shown by `read`, and gone after its page was dropped |
| `mtime-behind-stores` | The claim that ext4 does the same | It is half true. ext4 moved the mtime at a page's first store, which is our test's case, but not at a second, even after `msync`. POSIX allows any time up to the next `msync`. It counts `MS_ASYNC` too, for which Linux does nothing |
| `stat-in-doubt` | Failing the `stat`, or the listing | A path walk sends the same request, so one set's outage would fail trees on the others. POSIX moves times only on success, and lets a `rename` with `EIO` take effect. It has no such clause for `link` or `mkdir`, but there our own promise lets a failed change be whole. Not run on ext4 |
| `inode-number-reused` | The argument that chance is never zero | It proves too much: checksums rest on chance too, and one in 2,000 is our choice. But ext4 gave a number out again at once, both after an `rm` and after a restore of its image |

## What no server can see

[The arguments](../bugs/restores/what-a-restore-forgets.md) each give two histories with the same bytes. We looked for a byte that could differ.

| Limit | What was tried | Why it stands |
|---|---|---|
| `young-rollback` | A witness on another set, or on the mount's disk | A volume may have one set, and the mount's machine may be gone |
| | Versions that name their ancestors | A server that returns late could then dispute more cases. But its peers have served the old bytes by then, and it has one fragment |
| `forgotten-set`, from before `add-set` | Copying a file that moves to another set | A rename would cost the file's size, or give `EXDEV` |
| | An operator's word after every cold start | No volume would come back from a power cut by itself |
| `restored-set-forgets-revocations` | Serving no read until another set has answered | Four servers must be enough to read, and a lone set has nobody to ask. Credentials that expire would need an issuer that is always up |
| `old-name-comes-back` | Dropping each restored link of a file that has a newer one elsewhere | That loses a name if it had never been removed, which is worse than an old name |
| `one-sets-restore-loses-both-versions` | Keeping a replaced file whose name was on another set | The servers do not know when a backup is made, nor for how long it is kept, so they could never free it. A report of the dropped name would equal that of any file which was deleted since the backup |
| `overlaid-backup` | Stamping each retired file of the WAL, and noting that in the superblock | A new format could notice our test's copy, so the first argument was too strong. But it could not notice one that also left those files out, nor help older formats. And the store is sound, and serves every acknowledged write |
