# A kernel lacked its own extension after another machine's write

**Found by** reading. The simulated kernel then showed it: a size of 40, after a write elsewhere up to 50 had returned.

**Cause.** The author of a change gets no notice, and its kernel takes the new size only when its thread wakes. A later write inside that
size changed no size, and so told nobody. It could return first. A racing appender had the same gap after it had passed a bound itself.

| Option | Verdict |
|---|---|
| Raise the size before the answer | Too late. The other write can return before this mount has its own answer |
| Raise it before the commit | `FIONREAD` would count bytes that may never come, and each append would wait for a thread |
| Notify the author too | Four more messages for each append |
| Have the leader remember the last extender | The next leader would not know it |
| **Store the last extender in the file's state** | Built |

**Fix.** The first change of the contents by another client counts as a new size, and so is announced to the extender too.
A mount that hears of a size which it takes its kernel to have raises it all the same. At first it doubted a directory's size too,
which nothing can raise, and a `chown` then waited 10 s in 5 of 5,196 random histories.

**Cost.** One notice for that one change, if the file is open elsewhere. Racing appenders that can read hear twice of each 64 KiB.
A lone writer, and appenders with followers, send nothing more.

**Tests.** `a_kernel_has_its_own_extension_once_a_write_elsewhere_up_to_that_end_has_returned`, and
`a_holder_of_the_bound_hears_of_the_one_that_it_has_passed_itself_with_anothers_next_append`.
