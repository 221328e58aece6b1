# A mount refused a set whose disks had gone back in turn

**How it showed.** We attacked [the mounts' memory](bug-mounts-read-older-bytes.md) with losses inside the fault budget: one disk after another is emptied or goes back to a copy, each heals before the next, servers restart, and the mount is cut off from some or all of them.
In 33 of 400 runs the mount gave `EIO` on a sound set, in many of them until it was mounted again. One copy that lacked a moment and one replaced disk were enough.

**The cause.** The mount refused unless it could prove that two losses had come in turn. The proof lived in a server's memory, and was gone after a restart, or out of reach with that server. Besides, a pong could end the doubt without ending the refusal.

**The fix.** The mount now refuses on [evidence that the losses came together](../docs/PROTOCOL.md#what-clients-remember), which either of the two servers can give, and it keeps that evidence. Peers also notice a copy whose last run ended sooner than they
remember. So no more than three stores can go back unnoticed in turn, and a mount that finds four needs no other evidence. That covers the restore of a whole set.

**The cost.** Greetings and lineages are a little longer. A copy that lacks only a moment is now rebuilt as an old store, if its peers have seen the original start again.

**What is left.** The evidence ends with the servers' runs. A mount that hears nothing until the servers of two or three such disks have restarted once more takes them for losses in turn. A list of earlier runs in the superblock would narrow that.
And a mount that knows of two unnoticed losses refuses for as long as it can hear only four servers, since it cannot tell them from old disks that serve alone.

**The test** is `a_writer_goes_on_whatever_it_has_missed_of_losses_that_came_in_turn`.
