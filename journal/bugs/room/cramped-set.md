# New files go to a nearly full set, beside an empty one

**Found by** a model's independent attempt to break the code.

**How it showed.** A full volume was given a second set, as the runbook says, and three small files were deleted. A new file of 60 MB then got `ENOSPC` on every try, with 240 GB free on the new set.

**Cause.** A file joins its directory's set unless that is full, which meant no free byte at all. Removing the partial file freed those few bytes again.

**An attempt, undone.** Placement passed over a set in the last eighth of its room, while another had over twice as much left. That cured this case, and an independent test by a model then found two new ones.

- Servers tell of their room only at a welcome, and when they become or stop being full. So a running mount avoided a set that had been emptied long ago, and sent a large file to a fuller one.
- With a server down, a set that could take no write counted as roomy. Half of the other set's new files then got `ENOSPC`.

Both were worse than the old bug.

**Fix.** It is the same rule, with both holes closed.

- A server tells its sessions whenever its room has changed by an eighth of what it last said, and at most once a second. That is five or six
  messages for each halving of the room. We had planned to put the room in every pong, which would have cost bytes on an idle volume too.
- A set's room counts only while five of its servers answer, with disks that are not hung, and it is not full.
- A file leaves its directory's set only if that is **cramped**, and another has over twice its room. Cramped is the last eighth of the fullest disk, or its last 4 GiB,
  since one large file fills a small set whatever the share.
- Directories need not wait for that. A set with less than half the room of the roomiest gets them in proportion. With a tenth of the other's room, it got 99 of 200 before.

**Cost.** A file on another set than its directory is made, renamed and removed by transactions across sets. A file that is placed well can still outgrow its set.

**Tests,** in the simulator: `new_files_go_to_the_set_with_room_while_their_directorys_set_has_a_little_left`,
`a_running_mount_follows_the_room_as_it_changes_and_counts_none_that_cannot_be_written` and `directories_favour_the_roomier_set_long_before_files_leave_the_other`.
