# Renames of a file kept its `chmod`, its truncation and its locks out

**Found by** an attempt to break the fix for [refusals that moved times](refusal-moves-times.md).

**How it showed.** In the simulator, forty mounts each kept renaming a hard link of one file. A `chown` of the file waited until it gave `EIO`. And a file whose move into another set was in doubt could not be truncated or locked while that set was down.

**The cause.** Since [whatever is renamed votes](refusal-moves-times.md), every rename laid the intent that only a sticky directory or a file lock used to need. Changes of attributes and file locks wait for such intents.
Moves of a file do not wait for each other, so there was always another. In a sticky directory that had been so before.

**The fix.** A file whose rename rests on none of its attributes gets an edit of its own, for which only `stat` waits. And while a change waits for a file's moves, new ones are refused until those have been resolved.

**The cost.** One more kind of edit, in disk format 9.

**The tests.** `a_file_whose_links_are_all_being_renamed_can_be_changed_and_locked` and `a_file_can_be_truncated_and_locked_while_its_move_into_another_set_is_in_doubt`.
