# Files that a salvage brought back had no name, and could not be removed

**Found by** the independent review of 4a7cdd4.

**How it showed.** A file was deleted, and five of its set's six folders then went back to a backup. After the salvage the file was alive, but no directory named it. It took room, `fsck` listed it, and no command could read or remove it.
The restore of one set does the same to the files of other sets that were named there since the backup. Those are live data.

**Cause.** The one complete store had no trace of the file, as it would if it had been down when the file was made. So the salvage must keep it, for it may be the last copy.

**Fix.** `sixfold fsck --repair` gives each orphan a name in `/lost+found`, as `e2fsck` does, and the operator decides. A file gets as many names as it counts, so no count is ever lowered. A ring of directories that is cut off from the root is opened in the same way.

A name that is given to a file which has one already would be a name too many, and removing either would delete the file. So the repair waits for two censuses that are alike, and for the inode to have no change half made. It adopts nothing while any directory cannot be listed.
It refuses a `/lost+found` that anybody but root may enter.

**Cost.** None until it is run.

**Tests.** `a_deleted_file_that_a_salvage_brings_back_gets_a_name_and_can_be_removed` and `an_orphan_is_not_put_where_others_can_see_it_nor_while_it_may_have_a_name`, in the cluster tests.
The first replaces a test in the simulator, which has no `fsck`, and asked the salvage itself to tell the two cases apart.
