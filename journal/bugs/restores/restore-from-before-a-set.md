# A backup from before a set was added deleted moved files

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** Set 0 was restored from before `volume add-set`, and started while set 1 was down. It was admitted at once. Removing the old name of a file that had moved to set 1 deleted the file, in 3 runs of 3.

**Cause.** A server kept the newest description only in its data folder, which went back with the backup. And a server that had taken its set for the only one stayed admitted when it learnt better.

**Fix.** A server keeps a second copy in a folder that is not restored with the data. And a set that it learns of while it runs must clear it, whatever its peers say. To end only its own admission would not do, since two peers that had not heard yet would admit it again.

**Cost.** After `volume open`, removals and moves wait until the new set has answered, which is asked ten times a second. To take a whole volume back to fewer sets, the second copies must be deleted.

**Test.** `a_server_whose_data_is_restored_still_knows_of_a_set_that_was_added_since` and `a_set_that_took_itself_for_the_only_one_is_unsure_once_it_learns_of_another`.

**What is left** is `forgotten-set`. If the whole machines go back, and the other set is down, every byte in reach is as it would be after a power cut in a volume of one set, which must go on removing files. A delay before deleting would only move the loss, and would keep every such volume's space.

The restored set now serves nobody until the other is back, so the script that first showed this can no longer mount it. With that refusal allowed,
it read the moved file whole at e383574f, also after a `heal`.
