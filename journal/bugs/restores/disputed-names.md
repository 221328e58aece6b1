# A salvage could not bring a disputed change of names back

**Found by** a model's attempt to break [an earlier fix](salvage-deletes-a-saved-file.md). It was the known issue `disputed-names`.

**How it showed.** A salvage undid a rename that only one server had. After a file had been saved by a rename, a second salvage that kept only that server left no file of that name.

**Cause.** No directory was ever put back, since half of a change of names can delete a file. And the first salvage forgot the new inode, so the second did not restore it.

**Fix.** A directory comes back if it has every link of the present one, under the same name or one with a higher count of renames. No file can lose a name by that, and the mend does the rest of the move.
A store with a dispute writes inodes off and does not forget them. So the operator can choose its whole side, removals and replacements included, and can take that back too.

**Cost.** To compare a disputed directory takes memory for each of its entries. Bytes that only one server has still cannot be read, and the forecast names their files.

**Tests.** We saw `a_salvage_puts_a_disputed_rename_back`, `a_salvage_puts_a_disputed_move_back_unless_that_would_cost_a_later_name` and
`a_second_salvage_that_keeps_only_the_holder_leaves_a_saved_file_its_name` fail first. `a_salvage_that_has_kept_only_the_holder_of_a_save_can_be_taken_back` passed before too.
