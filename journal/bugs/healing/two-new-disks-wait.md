# One undecided write kept two new disks from being rebuilt

**Found by** a model that checked the promises after [a fix](../restores/two-lost-and-one-back.md).

**How it showed.** Two disks were lost in a power cut under load. In 12 of 24 runs the whole set stayed read-only until it was salvaged, although two replaced disks are promised to rebuild by themselves.

**Cause.** An entry on two of the four stores that are left was acknowledged if both lost disks had it and a third has gone back by a moment. So no recovery drops it, and a rebuild waited for every entry to be settled.

**Fix.** Only that inode waits. The new stores copy its committed version, keep their copies partial, and finish the rebuild. `status` names the file, and it gives `EIO`.
One lost folder decides it with no command, and a salvage drops the entry. The chronicle shows which two stores were lost together, so the wait outlasts restarts with no new record.

**Options.** To drop the entry, as 0.2.0 did, loses that write. To keep it takes fragments that two stores may not have, and could bring back what a reader had found absent.
To make the copies whole and have only recoveries wait would let four servers answer reads without the entry.

**Wrong turns.** At first the two intact stores that lacked the entry never finished a pass. And two lost folders that came back together waited for the entry, which waited for their votes. Both now pass over the inode.
One case of six still failed. We took it for slow, and shortened the waits of failed passes, which changed nothing. It was stuck: the second new store wanted a lost stripe from the first, which was intact by then.

**Cost.** A file that was being written can still need an operator. No rule can spare it: the four disks are the same whether the write was acknowledged or not.

**Tests.** `two_disks_that_are_lost_under_load_are_rebuilt_with_no_salvage` and `two_disks_that_are_lost_with_writes_that_a_third_has_missed_are_rebuilt_and_erase_nothing` demand the rebuild with no salvage again.
