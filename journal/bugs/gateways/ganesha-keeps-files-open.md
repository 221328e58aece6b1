# Ganesha kept files open for minutes

**Found by** an independent check of 0.3.0. A program that had been copied in gave `ETXTBSY`, and a deleted file kept its room.

**Cause.** It closes descriptors only when it has very many.

**Fix.** The guide's `MDCACHE` has it let go each second.

**Test.** `ganesha_lets_go_of_files_and_of_a_moved_folders_parent`.

**Cost.** See [the stale parent](nfs-parent-is-stale.md).
