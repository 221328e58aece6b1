# Mounts read past a write that one server still had

**Found by** a model's independent attempt to break the code. It was the known issue `write-kept-aside`.

**How it showed.** Four disks went back unnoticed, and one server kept an acknowledged write aside. New mounts read the older bytes, `status` said healthy, and the next change to the file ended the way back.

**Cause.** We had put a faulty writer's lie first, which looks the same, and wanted its file to go on working.

**Fix.** [The server tells its clients](../../decisions/last-copies.md), and they refuse the inode until an operator decides. A leader does not serve from five grants if the sixth shows a later commit. A server also disputes a higher version that cannot have been built on its own: that had overwritten the last copy in 2 cases of 8.

**Cost.** One lie that the servers cannot disprove now stops its file until an operator acts. If that is the top directory, it stops the volume. A writer could already ruin any inode.

**Test.** `nobody_reads_past_a_true_commit_that_one_server_still_has`, and four tests in the simulator's `last_copies.rs`.
