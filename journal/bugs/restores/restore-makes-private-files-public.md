# A restore put private files into a folder that had been made again for all

**Found by** a review of 0.3.0.

**Cause.** A directory that exists was filled whatever its mode, and a folder of mode 0700 is often all that guards its files.

**Fix.** Nothing is put below a directory that is not the original and may let more users in. Each such name is listed. To narrow the directory instead would change what exists, and could lock a running job out.

**Test.** `a_restore_goes_on_past_what_it_cannot_do_and_lists_it`.

**Cost.** The administrator must `chmod` first. A longer path [passed the check at first](gaps-in-the-new-restore.md).
