# A mount refused a set whose disks had gone back in turn

**How it showed.** We attacked [the mounts' memory](bug-mounts-read-older-bytes.md) with losses inside the fault budget: one disk after another is emptied or goes back to a copy, each heals before the next, servers restart, and the mount is cut off from some or all of them.
In 33 of 400 runs the mount gave `EIO` on a sound set, in many of them until it was mounted again. One copy that lacked a moment and one replaced disk were enough.

**The cause.** The mount refused unless it could prove that two losses had come in turn. The proof lived in a server's memory, and was gone after a restart, or out of reach with that server. Besides, a pong could end the doubt without ending the refusal.

**The fix.** The proof is now in the set's [chronicle](../docs/PROTOCOL.md#what-clients-remember), which every server keeps on disk. One server is enough to show it, so the mount no longer needs to hear five. Peers also notice a copy whose last run ended sooner than they remember.

At first we had the mount refuse only on evidence that the losses came together. That [missed real losses](bug-mounts-read-older-bytes.md), and a mount that knew of two unnoticed ones still refused while it heard only four servers.

**The cost.** A copy that lacks only a moment is now rebuilt as an old store, if its peers have seen the original start again.

**The tests** are `a_writer_goes_on_whatever_it_has_missed_of_losses_that_came_in_turn` and `a_writer_reads_from_four_servers_after_two_disks_have_gone_back_in_turn`.
