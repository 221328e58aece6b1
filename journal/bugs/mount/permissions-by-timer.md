# A check went by an old mode, and a `chmod` stalled a shared log

**Found by** a model that read the mount's timers, and by another that recorded a mixed load on real mounts.

**How it showed.** If a refresh of the permissions took over 1 s, the mount answered without it, and `access` used the old mode. On three mounts that appended to a mapped file and changed its mode, calls took 2.4 s.

**Cause.** A refresh tried one plain reply, and then a `chown`, which needs the inode's lock. After an append the mount voids every reply until it knows that the writer has woken. The next append had the lock, and waited for a page, and that for the notice.
Only the timer ended that circle.

**Fix.** The mount raises the size in the writer's place, and goes on trying plain replies beside the `chown`. A call whose kernel has taken none after 10 s fails.

**What is left.** The kernel takes no reply at all during a truncation, an allocation, a copy or an `unlink`. Beside one of those, a notice is confirmed after ten discarded replies, with the `chown` queued for the lock.
Every check asks the mount first and waits, except that of `fchmod`, which needs the same lock. A turn for each change of owner would close that too. We have not seen an `fchmod` get ahead.

**Tests.** `a_check_goes_by_no_old_mode_although_refreshes_are_held_up` and `changes_of_mode_hold_up_no_append_to_a_mapped_file`. Both were seen to fail without the fix.
