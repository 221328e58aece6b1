# Two hangs under locks of which the mount had not heard

**Found by** a model that read the kernel's source. Both calls outlived `SIGKILL`, with no fault.

## `FS_IOC_SETFLAGS` after a copy or a truncation

**Cause.** The kernel sends an `OPEN` for that call while it has the inode's lock. The mount made each `open` to read wait for a barrier behind the last edit that had no lease.

| Cure | Verdict |
|---|---|
| Look for `vfs_fileattr_set` in the caller's stack | Tried first. A caller that `/proc` hides still hangs |
| Know that `open` by its lack of `O_LARGEFILE` | An old 32-bit program's looks the same |
| **Let an `open` to read go on after 0.2 s** | Built. Its pages take no store, and a page-in already keeps clear of a hole that has lost its lease. So nothing rests on the time |

The call, which gets `ENOTTY`, takes 0.2 s in that case.

## A read ahead of over 1 MiB

**Cause.** With `read_ahead_kb` at 4096, the kernel locks the whole window and asks for 1 MiB at a time. An `mmap` had dropped pages without a word, so the mount still counted them as served.
A sweep waited for one that was locked and not yet asked for, and the first page-in waited for that sweep.

**Fix.** A page-in of full size fails while a sweep has pages beyond it. The kernel asks again for the one that it needs.

**Beside it.** A page-in that made room ran the sweep itself. Had it been cut short there, the sweep would have counted as running for ever. It now has a task of its own.

**Tests.** `flags_are_refused_just_after_a_copy_or_a_truncation` and `a_long_read_ahead_gives_way_to_another_machines_writes`. The second passed on the old code at first, because a file takes the setting when it is opened.
