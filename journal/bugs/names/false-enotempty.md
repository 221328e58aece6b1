# A false `ENOTEMPTY`

`rmdir` gave `ENOTEMPTY` for a name that always led to an empty directory.

**Found by** the independent review of 4a7cdd4, among the limits that our own documents admitted.

**How it showed.** In the simulator, an `rmdir` was refused although its name led to an empty directory at every moment. Another machine exchanged the name away, made and removed a file
in that directory, and exchanged it back.

**The cause.** A victim's refusal stood if two lookups, before and after it, found the same inode. The name can leave and come back in between. The same went for `EPERM` in a sticky
directory, `EACCES` from a moved directory, and `EINVAL` from the walk to the root.

**The fix.** Such a refusal now only starts a rehearsal (rule 13): an attempt that cannot commit, in which the directories vote first. Their intents hold the names while the others are
asked again, and the client then checks that nobody has cleared those intents away. A rehearsal waits by rank like any attempt. The model of names does not have it, since its three clients
cannot stage the race.

**The cost.** A refused call takes about three more round trips, one of them with a sync.

**The test.** `the_rmdir_of_a_name_that_always_leads_to_an_empty_directory_succeeds`.
