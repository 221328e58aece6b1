# One `stat` in a deep tree froze a whole mount

**Found by** a model that tested names and permissions on real mounts, at e036ebb7.

**How it showed.** An ordinary user stacked a tree 52,000 levels deep, renamed a directory at its bottom on one machine, and looked for the old name on another.
That mount stood still for 11 to 40 s. It lost another user's file lock, and then gave everybody `EIO`.

**Cause.** To search for mounts beneath the old name, a task built that name's path, and copied it anew at each level: 340 GB in all. Tasks share a turn with the
pings. Only moves have a limit on depth, and `mkdir` has none.

**Fix.** The task only collects the names, and the searcher's thread joins them once. No walk up a tree now passes 4,097 levels, which is as deep as a
move can go. Beyond that each user of such a walk takes its safe side:

| The walk is for | Beyond the limit |
|---|---|
| A search for mounts | Any mount on the volume counts |
| Whether the kernel can move a node | The lookup gets an alias |
| Whether a rename only looks like a loop | The kernel decides |
| A moved directory's new path, at a request for each level | It counts as out of reach, like one outside a mounted subfolder |

A limit on `mkdir` was no option: it would cost each one a walk to the top, and two moves would get round it.

**Cost.** Where a directory lies deeper than that, another machine's rename of it is followed only when a program looks its new name up. A look at the old name first detaches the mounts beneath it.

**Test.** `no_walk_up_a_tree_grows_with_its_depth`. The real case takes minutes to dig.
