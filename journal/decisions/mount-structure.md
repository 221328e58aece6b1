# The mount's parts, and a link that failed

Status: superseded by [one record for each node](node-records.md).

The mount's operations apart from the kernel's quirks, a `link` that failed, and a create that ran twice.

## The problem

The mount was one struct whose ten fields were shared by fourteen files. The code that runs an operation and the code that works round the kernel's own
state were mixed line by line: a `stat` had five lines of the first kind and twenty of the second. The size of a file was tracked in three places.

## Options

| Option | Verdict |
|---|---|
| Keep one struct, and only move files into folders | Changes nothing that matters: any file could still reach any field. Not built. |
| A wrapper round the whole `Filesystem`, which hides every quirk from the operations | A quirk must act in the middle of a request, between the read of a size and the reply. The wrapper would have needed a hook for each. Not built. |
| Two models of the kernel, `KernelTree` and `KernelAttrs`, to which an operation hands its work as a future | **Built.** The models own their locks, and the order in which they are taken. |

All three records of a file's size are now one. That mended a small fault by accident: a short read lowers the kernel's size, and the record that tells an
append from a plain write had not heard of that. The call that `/proc` shows is now parsed once, into a type, where five functions had each split the line.

We did not time this change by itself.

## A link that failed for a file that existed

Random histories, narrowed to `link`, `unlink` and writes, found `link("a", "b")` failing with `ENOENT` while `a` existed: once in 672 trials. The kernel
refuses to link an inode whose link count is zero, and it counts every `unlink` off its own copy. The `link` had looked `a` up, and was waiting for the
directory. Meanwhile `b` was unlinked here, linked again by another machine, and unlinked again, and racing writes made the kernel discard the fresh count.

| Attempt | Narrowed trials |
|---|---|
| An `unlink` gets a node of its own if the file has more than one link | Failed once in 2,276. The lookup reads the name and then the count, and the name can go in between. |
| A `link` or an `unlink` gets a node of its own once the kernel has had the file under two names | No such failure in 4,736. **Kept.** |

Our wrong guess was that the file's link count says whether the kernel has two names for it. Only the mount knows that. The price is a read of `/proc` in
each lookup of a file that this machine has seen under two names. A caller that `/proc` hides is not protected.

## A create that ran twice

The same narrowed run found one more. A mount was paused for 8 s inside `open` with `O_CREAT`, after the create had committed. Another machine unlinked
the file, and the servers collected it. On waking, the call created the file again. We suspected the transaction's retry, but its commit is in the reply
cache. It was the kernel: it checks the permissions of a file that it has just created, got `ESTALE`, and repeated the whole call. That one request is
now answered from the attributes of the create, with no links. The test slows the mount's reads of `/dev/fuse` with `strace`, and failed before the change.
