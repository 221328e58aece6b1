# What an attempt to break the fence found

**Found by** two models that read the changes, and tried them on real processes. All but the busy mapper were new with [the fence](../../decisions/fence.md),
or with the [end of answers by timer](answered-by-timer.md).

## Fixed

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Beside `link` and `unlink`, `sendfile` sent zeroes after 38 of 1,406 resizes elsewhere, and three seeks got `EIO` | An `unlink` that waits for the notice voids every refresh. The notice waited until all eight tries were used up, so none was left for afterwards | It is confirmed after the first failure again | `a_kernel_takes_a_smaller_size_although_its_file_is_being_unlinked` |
| One user's read under `F_SETLEASE` stopped all reads for 45 s | The keeper's open waited for the lease, whose holder waited at the fence | That open does not wait. The holder's read gets `EPERM` instead | `a_reader_with_a_lease_holds_up_no_other` |
| On a `hard` mount, a handled signal gave `sendfile` `EIO` | fanotify cannot pass `EINTR` on | Only a signal that kills ends a wait at the fence | `a_handled_signal_fails_no_read_at_the_fence_of_a_hard_mount` |
| A paused mount with over 30 waiting faults kept old pages | Each locked page took one of the keeper's 1,024 threads, and a fault locks about 30 | The keeper is told each run that has been served, for one small write at each page-in | `a_paused_mount_keeps_no_page_however_many_faults_wait` |
| Over 1,024 reads that waited for one set stopped those of others | Each takes a thread of the keeper | It has a thread for each. A call back from the mount would have needed numbers that outlive a keeper | `any_number_of_reads_can_wait_for_one_set_beside_a_read_of_another` |
| So did one such read, and a kill of the keeper | Its thread outlived the kill, so the mount saw no exit | A keeper whose first thread has ended is replaced | `a_keeper_is_replaced_although_it_was_killed_while_a_read_waited` |
| A paused mount's writable mappings showed old bytes after 7 s | The keeper spared pages under exclusive leases, which may be pinned | It drops them once the mount itself would have. A page with stores stays, but locked, and takes a thread | `a_paused_mount_keeps_no_page_of_a_writable_mapping_once_its_lease_has_ended` |

## Open

We kept the fence, because the raise misplaced writes.

| Known issue | Cause | What to try |
|---|---|---|
| `short-cut-kills-a-mapper` | A fault passes no fence, and the kernel refuses one beyond its size | Others now wait 1.15 s longer for a silent holder of pages, which spares it a cut of one second. Only a false size would spare it a longer one |
| `refusals-after-a-gap` | The kernel uses its size before the call waits | Nothing is known, short of a false size |
| `hidden-calls-use-an-old-end` | The mount cannot see such a call's arguments, and lets it pass | 32-bit calls [are decoded](unprivileged-mounts.md). A security module still hides some. Nothing tells their copies from plain reads, or their locks from others, so a refusal would hit those too |
| `lease-holders-read-is-refused` | The kernel opens the file for each event | Nothing is known. Linux 7.3 refused a group that would open no file (`FAN_REPORT_FID`, `O_PATH`), and an open that waits would hold the read for 45 s |
| `signal-spares-a-sendfile` | fanotify's wait ends only for a kill, and it cannot pass `EINTR` on | Nothing is known. Any other error would fail a call that `SA_RESTART` should repeat |
