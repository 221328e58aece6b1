# After a restore, a replaced directory took its name back

**Found by** case 74 of `a_mend_keeps_every_file_and_every_name_that_a_restore_has_not_taken`, after a change of timing.

**How it showed.** A rename had replaced a directory, and returned. Its mount died at once, and the set of the parent was restored moments later. The mend gave the name to the replaced directory, and put the other in `/lost+found`.

**Cause.** Both were on another set than their parent. The call waited for the resolve of the one that moved, but left the victim's deferred. The restored parent knew nothing of the rename, so that intent was dropped. Two pointers then claimed one name.

**Fix.** A rename that waits for the inode that moves also waits for a victim on another set than the anchor's.

**Cost,** by reasoning. The two resolves run side by side, and the victim's had a log entry of its own already, 0.2 s later. A mount that dies between them can still leave this, but its call has not returned.
