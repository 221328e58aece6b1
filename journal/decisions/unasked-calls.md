# Calls that the kernel answers without asking

Status: current, but a mount that is out of touch no longer raises any size. [The fence](fence.md) has replaced that.

[Notices](notices.md) keep the kernel's copies right while the mount runs and reaches its servers. These cases remain, and
this is why no FUSE file system can end them.

## No request

`FIONREAD` on a regular file is `i_size_read(inode) - f_pos`, in `do_vfs_ioctl`, before any file system is called.
`fchmod` goes through `setattr_prepare`, which compares the caller with the inode's cached owner. A load from a mapped page
is no call at all, and `filemap_splice_read`, `generic_copy_file_checks` and `fuse_direct_IO` stop at the cached size. None
of them looks at a timeout or sends a request.

So only the mount's own act can change their answer, and:

- **A mount whose processes are all stopped** cannot act. The writer would have to wait for it without limit, which the
  promise that a silent reader holds nobody up forbids.
- **A mount that is cut off or dead** has no true value to give. It can make reads ask, by dropping pages and raising the
  size, because a read below the size needs data. No value of the size or of the owner makes `FIONREAD` or `fchmod` ask.

Without `default_permissions` the kernel would leave `fchmod` to the mount. It would then also let anybody open any FIFO,
for which it sends no request either.

## An append's position

`generic_write_checks` sets an append's position to the cached size before the request is sent, and the reply holds only a
length. If two machines' appends overlap, each has taken its position before either has been ordered, so one must be wrong.

It follows that one number is both the end of every read and the position of the next append. While the mount is out of
touch it cannot be both too large, so that reads ask, and the last true size, which a lone appender needs. A file that is
open both ways on one machine keeps its size. Otherwise each slow pong would put an appender's position 4 GiB out, and
kill it with `SIGXFSZ` under a limit on file sizes.

That is a trade, and no proof: the mount could refuse such an append instead. So it was the known issue `cut-off-appender`.
Since then, the size is raised and [the append waits](appends-wait.md).

## What else sees a raised size

We first thought that only files opened with `O_APPEND` did. A pause of the servers for 1.3 s showed three more cases.

| Call | What went wrong | Now |
|---|---|---|
| `RWF_APPEND`, or `O_APPEND` set by `fcntl` | The position was 4 GiB out, and the next plain write landed there | `EINTR`, once. The node then counts as an appender's |
| A file lock with `SEEK_END` | It locked other bytes, and excluded nobody | `ENOLCK`. We tried `EINTR`, which `fuse_setlk` turns into error 512 |
| `copy_file_range` within one file | `EINVAL`, since the ranges seem to overlap | The same. `generic_copy_file_checks` sends no request, and the true size would end the copy early instead |
