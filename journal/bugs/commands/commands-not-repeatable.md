# Some commands failed when they were run again

**Found by** a model that read the journal for admitted bugs, and then each command.

**How it showed.** `volume create` refused the volume that it had finished, even if it had been killed before it could say so. `volume add-set` refused its own hosts once the set was open, and `backup close` the folder that it had emptied.

**Cause.** Each took its own result for an obstacle.

**Fix.** Each says that it is done, changes nothing, and succeeds. `volume create` with other servers is still refused.

**What we left as it is.**

- A second `volume replace`, before the new server runs, makes another credential. Nothing tells it from the replacement of a new server that has been stolen, whose credential must go. Once the new server runs, the command changes nothing, and says why it fails.
- A second `evict` fails, since no server knows the client any more. Success would hide a mistyped name.
- Two copies of the administrator's folder, which [we had said](../../decisions/volume-changes.md) nothing merges, are merged by the next command in either. `revocations_that_two_copies_of_the_folder_made_unawares_are_merged` shows that.

**Tests.** `making_a_volume_can_be_interrupted_anywhere`, which has lost its excuse for `create`, `opening_a_set_can_be_interrupted_once_its_file_is_written` and `four_folders_of_a_set_open_in_place_and_outlast_the_closing`.
