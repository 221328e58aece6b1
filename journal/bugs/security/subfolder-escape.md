# A program went on in a tree that had left its mounted folder

**Found by** a model that read [this journal](../../decisions/confined-mounts.md), and again by one that tested real mounts.

**How it showed.** A shot was moved to the archive while a program on a `--subfolder` mount worked two levels down in it. That program read, made and removed files there.

**Cause.** A directory's check asked only whether that very directory had a new parent.

**The options.** The notice of the move could mark the nodes beneath it, at no cost to other calls. But a mover waits for that only briefly, and a paused mount would serve its waiting calls first. Not built.

**Fix.** On such a mount, each directory's `GETATTR` checks every name from there up to the top, from the leases that the walk down has brought. If one has changed and the new path lies outside, the call gets `ESTALE`.
Files that are open go on working, as they do after a `chmod`.

**Cost.** A cached lookup for each level above, in each step of a path. While a set with one of those directories is down, each step waits 750 ms and then passes, so that jobs on the other sets go on.
With `root-squash` too, a cached `stat` five levels down took 81 to 93 µs with the release of 0.2.0, and 113 to 133 µs with a debug build of both fixes.

**Tests.** `a_program_cannot_go_on_in_a_tree_that_has_left_the_mounted_folder`. One step of `a_mount_of_a_folder_stays_with_it_and_shows_nothing_outside` demanded the escape, and now demands the refusal.
