# A mount took its own exchange for another machine's move

**Found by** `a_lost_exchange_leaves_its_source_in_place`, in about one run of thirty on full cores. A directory in use showed as `done (deleted)`.

**Cause.** A mount reads a directory again soon after it has first met it, and then checks that the kernel has it in the right place. If the mount's own
`RENAME_EXCHANGE` had just committed, and had yet to return, the place looked wrong. So the mount walked to the new name, where the kernel still had the other
directory. The kernel dropped that one and detached the mounts beneath it. If the walker woke after the exchange, the directory also stayed without a path.

A plain rename was spared only because the kernel has nothing of worth under its new name.

**Fix.** The mount counts the renames that it has under way for each directory, and follows no move that one of those may explain.

**What we got wrong.** We blamed the homes' changes of names, and then [the glances](../../decisions/glances.md), because the first failures came with them.
Neither has any part in it. The runs that had passed without them were too few.

**Test.** `an_exchange_with_a_new_directory_detaches_no_mount`.
