# A file's new owner was refused

After another machine's `chown`, the kernel refused the new owner's `fchmod`.

**Found by** the independent review of 4a7cdd4, among the limits that our own documents admitted.

**Fixed for a mount that keeps up.**

**How it showed.** One machine had a file open, and another gave it to a new owner. That owner's `fchmod` on the old descriptor got `EPERM`. After a `chgrp`, it succeeded without the set-group-id bit that it had asked for.

**Cause.** `setattr_prepare` decides both by the kernel's copy of the owner and group, before any request is sent.

**Fix.** A mount [watches](../../../docs/design/notices.md) each file and directory that it has open. On a notice of new permissions, the refresher makes the kernel take them before the other machine's call returns.
An `open` does the same once its watch stands.

**Cost.** Such a change waits for a `stat` on each machine that has the file open. Anybody but root waits one more round trip to open a busy directory, or a busy file for appending, unless it was open here within 2 s.

**What is left.** A mount that is paused or cut off is waited for no longer than 0.6 s, and cannot tell its kernel anything. The kernel asks nothing before it refuses, and does not look at the age of its copy, so there is no
answer to hold back. Only a mount without `default_permissions` skips that check, and then [anybody could open any FIFO](../../decisions/permissions.md#default_permissions-stays). The kernel also opens a FIFO, a device file or an `O_PATH` descriptor without a request,
so the mount does not know to watch those.

**Tests.** In `posix::permissions`: `a_new_owner_may_change_the_mode_through_an_older_descriptor` and `a_member_of_a_files_new_group_may_set_its_group_id_bit_through_an_older_descriptor`. The random histories now allow the
refusal only after a pause or a call of half a second. `a_new_owner_on_a_paused_mount_is_not_refused` is expected to fail.
