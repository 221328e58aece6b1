# A refused seal left a part of the tree immutable

**Found by** an independent check on real mounts.

**How it showed.** A shared lock on one file made `seal` refuse after it had sealed the top. So did a tree within whose removal had been interrupted, and any change that raced with the walk. A file that another machine had just opened for writing was sealed, 30 times of 30, and its writer got `EPERM`.

**Cause.** The first walk did not look for locks or unfinished removals, and held nothing that it had looked at. For its first 100 ms an open rests on a lease, and no server knows of it.

**Fix.** The first walk has each file's leader make the checks, which also recalls those leases. A second walk marks each inode as being sealed, and asks for writers after that. An open for writing looks for the mark again once it has its reference, so one of the two sees the other. A refusal takes the marks back. [The rules](../../../docs/design/seals.md).

**The options.** A better first walk alone leaves every race. A fourth kind of seal would have made seals fall as well as rise, on which kernels rely.

**Cost.** A seal takes three walks and two commits for each inode, where it took two walks and one commit. That is counted, and not timed. An open for writing reads the leased permissions once more.

**Tests.** `a_lock_or_a_new_writer_on_another_machine_refuses_a_seal_whole`, `a_seal_that_a_race_refuses_leaves_nothing_closed`, `a_tree_around_an_interrupted_removal_is_not_sealed`.
