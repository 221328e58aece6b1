# A working directory was taken for a removed one

A racing `rmdir` had the kernel take a live working directory for removed.

**Found by** the independent review of 4a7cdd4, among the limits that our own documents admitted.

**How it showed.** One machine kept calling `rmdir` on a name, and another kept swapping the directory there for an empty one. A program that was working in the first directory then got `ENOENT` for good.

**Cause.** The kernel marks the directory that it has *looked up* as dead (`vfs_rmdir`). The mount refused to remove a different one in the call's first try, but in its repeat only if the directory was open.

**Fix.** The repeat also spares a directory that `/proc` shows as a process's working directory. The `rmdir` then gets `ESTALE`.

**Cost.** Such a repeat reads an entry of `/proc` for each process. A process that `/proc` hides is not spared, nor an `O_PATH` descriptor. To spare all would fail ordinary racing removals with `ESTALE`.

Since then [those are spared too](../../decisions/errors-for-guessed-names.md), without that failure.

**Test.** `posix::in_use::a_working_directory_outlives_the_removal_of_another_that_took_its_name`.
