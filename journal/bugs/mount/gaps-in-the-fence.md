# What an attempt to break the fence found

**Found by** two models that read the changes, and tried them on real processes. All but the busy mapper were new with [the fence](../../decisions/fence.md),
or with the [end of answers by timer](answered-by-timer.md).

## Fixed

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Beside `link` and `unlink`, `sendfile` sent zeroes after 38 of 1,406 resizes elsewhere, and three seeks got `EIO` | An `unlink` that waits for the notice voids every refresh. The notice waited until all eight tries were used up, so none was left for afterwards | It is confirmed after the first failure again | `a_kernel_takes_a_smaller_size_although_its_file_is_being_unlinked` |
| One user's read under `F_SETLEASE` stopped all reads for 45 s | The keeper's open waited for the lease, whose holder waited at the fence | That open does not wait. The holder's read gets `EPERM` instead | `a_reader_with_a_lease_holds_up_no_other` |
| On a `hard` mount, a handled signal gave `sendfile` `EIO` | fanotify cannot pass `EINTR` on | Only a signal that kills ends a wait at the fence | `a_handled_signal_fails_no_read_at_the_fence_of_a_hard_mount` |

## Open

No fix has been tried for these. We kept the fence, because the raise misplaced writes.

| Known issue | Cause | What to try |
|---|---|---|
| `short-cut-kills-a-mapper` | A fault passes no fence, and the kernel refuses one beyond its size | Have others wait longer for a silent holder of pages |
| `refusals-after-a-gap` | The kernel uses its size before the call waits | Nothing is known, short of a false size |
| `hidden-calls-use-an-old-end` | The mount cannot see such a call's arguments, and lets it pass | Decode 32-bit calls, and refuse the rest |
| `busy-mapper-keeps-old-pages` | Each locked page takes one of the keeper's 1,024 threads, and a fault locks about 30 | Tell the keeper the served runs after all |
| `jammed-fence` | Each waiting read takes a thread of the keeper, and that thread outlives a kill | Have the mount answer at once with a number, and call back |
| `lease-holders-read-is-refused` | The kernel opens the file for each event | Refuse to start while leases are enabled |
