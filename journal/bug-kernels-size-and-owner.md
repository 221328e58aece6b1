# Calls that go by the kernel's old size or owner

**Partly fixed.**

**How it showed.** A machine had a file open, and another appended to it. An asynchronous read then found a false end of the file, `copy_file_range` copied only the old bytes, and `FIONREAD` gave the old size.
After a `chown` elsewhere, the new owner's `fchmod` got `EPERM`.

**Cause.** The kernel answers these from its own copy of the attributes, and sends no request (`fuse_direct_IO`, `generic_copy_file_checks`, `setattr_prepare`).

**Fix.** When a copy or a direct read gets all it asked for, and may have reached the kernel's size, the mount raises that size before it answers. So a program that reads or copies until it is told the end, and starts
inside the file, gets everything. A file lock now refreshes the size too.

**Cost.** One `stat` for such a read. It is a request only if the file has no lease.

**Still open:** a call that starts at the old end, `FIONREAD`, `RLIMIT_FSIZE` and `fchmod`. There is no request to refuse, so only a push could help, and that has not been built.
Delaying the recall of a lease, as for `sendfile`'s pages, does not do it. Pages can be dropped before a change, but these calls need the new value, and the kernel has no way to mark a size or an owner as unknown to them.
So the leader would have to tell every machine that has the file open after the commit, and hold back the writer's answer until each kernel had the value. That is a new message, and a lease that is renewed for as long as a file is
open. A machine that was paused would still give the old answer on waking. The random histories therefore still allow the new owner's `EPERM`.

**The pushes that were tried.** A script took a running mount's device, and sent the kernel each notification by hand, around another machine's growth of an open file from 3 bytes to 5, and its `chown`.

| Push | Asynchronous read, copy | `FIONREAD` | An append's position | The new owner's `fchmod` |
|---|---|---|---|---|
| None, or invalidating the attributes, before or after the change | false end | old | old | `EPERM` |
| A huge size before the change, which a recall could give | right | huge | huge, and `EFBIG` under `RLIMIT_FSIZE` | `EPERM` |
| The same, and then an `fstat` before the change | false end | old | old | `EPERM` |
| The new size after the change | right | right | right | `EPERM` |

So a recall cannot do it: the huge size trades two wrong answers for three, and any `stat` undoes it. The last row would work for sizes, and needs the new message. No notification carries an owner, so that needs a `stat` by the refresher as well.

**Tests.** `posix::stale_ends::a_copy_or_an_asynchronous_reader_that_starts_inside_a_file_goes_on_to_its_true_end`. `an_asynchronous_read_sees_what_another_machine_has_appended` is expected to fail.
