# Watchers made a hot file ten times slower

Forty machines that shared one file all waited for each other at every write.

**Found by** `sixfold bench`, run on the fix for [the kernel's old size](../mount/kernels-size-and-owner.md). Who ran it was not recorded.

**How it showed.** With the first [watches](../mount/kernels-size-and-owner.md), `sixfold bench manifest` and `log` took about 500 messages a write, where they had taken 7. On a busy machine appends took over a second.

**Cause.** Every machine that had the file open for reading heard of every write. Forty writers that could also read thus each waited for the other thirty-nine, through each of six servers.

**Fix.** A watcher [asks for less](../../../docs/design/notices.md).
- An overwrite concerns only machines that have cached pages of the file. The leader decides what is an overwrite. For 1 s after a new size it takes nothing for one: a write into the new part could otherwise return while a third machine's kernel still ends before it.
- Machines that append and could read, but never have, hear of each other's appends only while there are at most four. Each server counts them.

**Cost.** The first read by one of many appenders can [go by an old size](../mount/kernels-size-and-owner.md), if the kernel sends no request for it. To close that, all forty would have to pay again.
A log's followers still cost its writers something, since nothing tells a mount that its readers will use only `read`.

| Forty writers and three readers, on an overloaded machine | No watches | First watches | Now |
|---|---|---|---|
| `manifest`: messages an operation | 7 | 469 | 11 |
| `manifest`: processor time an operation, in mounts and servers | 1.0 ms | 9.1 ms | 1.6 ms |
| `log`: messages | 10 | 506 | 54 |
| `log`: processor time | 1.8 ms | 17.5 ms | 2.6 ms |

The first column is a release build, and the others are not.

**A second cause,** where `/proc` is not the mount's own. After each change the refresher takes the kernel's lock with a `chown`, and the next raise of the size waited 0.4 s for that call to be seen to end. The refresher now says when it has.

**Tests.** In `farm::watches`: `an_overwrite_concerns_only_watchers_of_the_contents_unless_the_size_is_new` and `appenders_that_could_also_read_notify_each_other_only_while_they_are_few`.
In `posix::stale_ends`: `one_of_many_appenders_sees_the_others_appends_once_it_has_read` and `appends_do_not_wait_for_a_blind_mounts_own_calls`.
