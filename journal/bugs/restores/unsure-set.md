# After a power cut, `rm` and `mv` failed while another set was down

**Found by** a model that read the manual's exceptions, at e036ebb7.

**How it showed.** Five servers of a set restarted while another set was down. With all six up, removing or moving a name gave `EROFS`.

**Cause.** The set could not tell a power cut from a restore, after which an old name may pass for a file's last.

**Fix.** Two later mechanisms make that refusal needless. [A note outside the data folder](unsure-restore.md) shows most restores, and no inode is deleted before [the audits](../../decisions/audits.md) have caught up.
So a server whose store agrees with its note lets mounts remove names. It stays unsure towards its peers and the other sets, and frees nothing.

**Cost.** If whole machines were restored after all, the mend has removals to undo, as after a revert with memory. It gives each file its name back, or one in `/lost+found`. Servers without a spare folder refuse as before.

**Tests.** `a_set_whose_notes_show_no_restore_removes_names_and_deletes_no_moved_file`, and three more lines in `a_restored_set_serves_nobody_while_the_other_is_down_although_one_that_has_lost_power_does`.
Neither was run without the fix. `a_set_that_cannot_ask_the_other_serves_data_and_removes_no_name` shows the refusal where there is no note.
