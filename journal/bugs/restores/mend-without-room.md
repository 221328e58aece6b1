# A mend without room let files be deleted

**Found by** a model that tested disks and healing, by reading. Another staged it in the simulator.

**How it showed.** A file had been removed beneath the old name of a directory, and the top directory's set was full. The mend ended, and the file was deleted, in 4 cases of 4. A file whose directory was lost was left with no name.

**Cause.** A mend passed over a lack of room. Only a set that serves nobody lets it use the reserve, which is why filling the restored set had shown nothing.

**Fix.** A mend fails if it cannot save a removed file, and so no deletion follows. Any other name is made when its set has room. To fail for those too would keep a sound set out of use while another is full.

**Cost.** No space is freed until that file is saved, so the room must come from shortening files. At first [a restart forgot](restart-forgets-a-mend-without-room.md) the other names.

**Test.** `a_file_that_was_removed_beneath_an_old_name_outlasts_a_mend_without_room` and `a_name_for_which_a_mend_has_no_room_is_made_when_room_comes`.
