# Sizes and link counts that the kernel discards

Status: current for link counts. For sizes, superseded by [notices](notices.md).

Sizes and link counts that the kernel discards, how it is made to take them, and what it leaves no way to fix.

## The problem

Four processes on machine A keep writing a file. B appends to it, and then a `sendfile` on A, through a new descriptor, ends too soon. Or B links `f` to `g`, A unlinks `f`,
and A's link of `g` fails with `ENOENT`.

Both have one cause. The kernel notes a counter when it sends a request. `fuse_change_attributes` discards the answer's attributes if the inode's counter has moved since, and each
finished write moves it, as does each other answer that is taken. `stat` is shown our answer regardless, so it looked right. Other calls go on with the kernel's copy.
[sizes](../bugs/mount/sizes.md) had met one case of this, and had probed the kernel without reading it. This time we read `fs/fuse`, in versions somewhat older than the Linux 7.3 that we ran.

Only four things change the copy for certain:

| | Sets | Needs |
|---|---|---|
| A new node | Everything | A lookup. It has a page cache of its own |
| The answer to a `SETATTR` | Everything | A caller, who takes the inode's lock |
| The answer to a create or a link | Everything, unless a resize is under way | That call |
| `FUSE_NOTIFY_STORE` | The size, upwards only | Nothing |

## Options

| | |
|---|---|
| Hold writes back while an answer is on its way | A write moves the counter when its thread wakes, and we cannot tell when that is. Not built. |
| A new node for every `open` | One mechanism for everything. But two programs on one machine that map a file would no longer share its pages, and SQLite's WAL mode would corrupt. Not built. |
| A new node only after a truncation or a lost link | Built first. It passed the tests of `sendfile` and of a `link` after an `unlink`. But it split the page cache for good, could not help a descriptor that was open already, and missed an `unlink` *during* the `link`. |
| **Keep bounds on what the kernel may have, and mend the copy only for a call that depends on it** | Chosen. |

We had hoped for one remedy, and there are three, because the table offers no single one that is always to hand.

- **The size may be too small** at a readable `open`, a `stat` or an `lseek` to the end: the mount raises it with the notification, now on every version of Linux.
- **The size may be too large** at an `open`: a thread of the mount makes an empty `chown`, as it does for permissions. An `lseek` holds the inode's lock, so there the thread repeats `statx` until the copy matches.
  This happens only after a truncation that this node has not been told of by a `SETATTR`.
- **The link count may be too low,** and `/proc` shows that the caller is in `link`: that one lookup gets a new node. Nothing is opened through it. If `/proc` shows nothing and the count may be zero, the file's node is replaced for good.
  That [harmed running programs](../bugs/mount/names-in-use.md#link-counts), and the empty `chown` now serves here too.

The randomized test of several mounts found one more. While a `truncate` on the same machine is under way, the kernel ignores a short read and fills the page with zeroes, which `sendfile` sent.
A short read for the page cache now waits until the truncating thread has set the size.

## Result

Wrong rounds of 200, in one run at 44b5a01 unless more are given. All are in `posix::stale_copies`, and give 0 now.

| Test | At 44b5a01 |
|---|---|
| `sendfile_reaches_the_end_of_what_was_appended_before_the_open` | 35 |
| `sendfile_adds_nothing_to_a_file_that_was_truncated_before_the_open` | 55 |
| `sendfile_sends_no_zeroes_while_this_machine_truncates_the_file` | 43 |
| `a_copy_reaches_the_end_of_what_was_appended_before_the_open` | 44 |
| `a_seek_to_the_end_follows_growth_and_truncation_while_others_stat_the_file` | 74 |
| `a_file_can_be_linked_from_a_name_that_another_machine_gave_it` | 25, 42, 69 |

**A wrong guess.** After the first version we believed that what remained needed a thread that woke very late, and meant to write it down as an edge. A probe of twenty lines said otherwise:

| | 44b5a01 | First version | Now |
|---|---|---|---|
| `lseek` after a resize to a random size, beside four threads in `fstat` | 159 of 3,000 | 121 | 0 |
| `link` and `unlink` at once, beside four writers | 35 of 200 | 12 | 0 |

One rewrite of the `link` test kept a single file for all its rounds, and passed at 44b5a01. It now makes a new file in each round. Run a changed test against the old code again.

## The two gaps in turns

[sizes](../bugs/mount/sizes.md#turns) ended with two gaps. We have reproduced neither, so these fixes are by reasoning alone.

The wait for a thread that has been given a `SETATTR`'s answer ended after 0.4 s. In `fuse_do_setattr` nothing sleeps between waking and setting the size. So a thread that is asleep in any way has
finished, and one that is runnable needs nothing of us, and can be waited for without limit. The limit remains for a thread that `/proc` does not show. The wait for a raise has a limit only while a `SETATTR`
is under way, which could be waiting for it. And a lookup now looks again if any answer has lowered the size since it began, and not only if its own size is lower.

## What the kernel leaves no way to fix

| | Why |
|---|---|
| `copy_file_range` and asynchronous reads end at the size as of the last `open` or `stat` | `generic_copy_file_checks` cuts the length to the copy, and `fuse_direct_IO` returns 0 at or beyond it. Neither sends a request, so the mount never learns of the call. Only a push helps, and [there is one now](../bugs/mount/kernels-size-and-owner.md): each append waits until every machine with the file open has raised its copy. A copy kept too large on purpose would break `lseek` and `sendfile`. |
| `sendfile` and mappings are close-to-open | `fuse_splice_read` uses the page cache even for direct I/O, and a page that is there causes no request. A patch that changes this for `sendfile` has been posted. |
| The position after an append is too low | The kernel sets it from its copy before it sends the write, and the answer holds only a length. |
| `getcwd` and `..` lag behind a move | `getcwd` reads the kernel's own tree and sends nothing. No notification moves a node; only a lookup of the new name does, and [now it does](nodes.md#a-directory-in-two-places). |
| A `link` to a file that is being replaced gives `ENOENT` | `vfs_link` refuses an inode whose last link went after the lookup, on every file system: 557 of 100,000 on a local disk. Our window is wider, 170 of 500 against a loop of renames. The request names no source path, and may have come from a descriptor, so looking again could link the wrong file. |

One race of `link` is still open on paper. Its source is looked up; then an `unlink` of another name begins here; and a third thread's `stat` tells the kernel the lower count before the unlink
subtracts one again. The `link` has its node by then, and `vfs_link` sends nothing before it refuses. A probe beside four threads in `fstat` gave 0 of 200.

## Why the checks missed it

Our checks of the size asked `stat` and `read`, the two calls that do not use the copy. The tests of `sendfile` and `link` had nothing else running on the same mount, and without a local
write no answer is discarded. We knew of the discarding, and had written it down for `lseek`, but took it for a quirk of that call and did not list what else reads the copy.
