# An old name that was renamed took a moved file's link

**Found by** a model that read the journal for admitted losses. Another staged it in the simulator, where 4 cases of 4 lost the file.

**How it showed.** A file moved into a directory on its own set, and the mover died before the file had resolved that. The old directory's set was reverted. Its old name was renamed, which gave it the true name's stamp, and then removed. The file was deleted after the mend.

**Cause.** The audit held the deletion back and called for a mend, as it should. But that kind of mend skipped every name whose directory and inode are on one set, as the true name's were.

**Fix.** It counts any name that its inode does not count.

**Cost.** It reads the pointers of a few more suspects.

**Test.** `a_file_outlasts_an_old_name_that_comes_back_while_its_move_is_unresolved`.
