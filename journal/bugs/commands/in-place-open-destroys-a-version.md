# Opening a backup in place destroyed a version, and three smaller faults

**Found by** a model that tried to break [the alignment of backups](../../decisions/opening-backups.md) on real processes. The first three came with that change, and were never released.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `--in-place` on three early folders and a late one, the five early ones no longer gave their files | The alignment overwrote the backup itself | It runs on a thin copy | `folders_that_are_opened_in_place_are_not_changed` |
| One flipped bit in one folder's index kept six from opening | Any store's error ended the command | Each index is read first, and a folder that fails is left out | `a_folder_with_a_flipped_bit_in_its_index_is_left_out` |
| Six folders hid a tree that five gave | A new directory that three lacked was taken for deleted, as live servers do, while its parent got the newer version | It takes four that lack it | `folders_from_two_moments_give_what_four_of_them_have_and_name_the_rest` |
| A reader's lock in a closed backup cut off the live volume's next mount | A machine's lists of locks go by the volume's id | A backup's list has a name of its own | `a_lock_in_a_closed_backup_does_not_cut_off_the_live_volume` |

That model's load also showed a damaged file that went unlisted, because only the mend gave it a name. The list is now made after the mend. No test of ours stages that.

On an overloaded machine, one of our own tests then saw the check of the names end at a stall of the servers. It now begins again, as `the_check_of_a_backup_outlasts_a_stall_of_its_servers` shows.

**Cost.** `--in-place` needs some room in `--dir`.
