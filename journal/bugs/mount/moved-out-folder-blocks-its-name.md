# A name gave `EINTR` for ever

**Found by** a model that tested names and permissions on real mounts, at e036ebb7.

**How it showed.** Another machine moved a directory out of a mounted subfolder, while some namespace had a mount beneath it. Every use of the old name then gave `EINTR`, and Python's `open` spun.

**Cause.** The mount refuses a lookup so that the kernel can first follow the move, and keep the mounts. It never asked whether the kernel could.
A rename that only looks like a loop is refused for the same reason, and had the same fault. And the move was tried only at the refused thread's next request, which a command that a script repeats never sends.

**Fix.** If the new path is out of reach, the lookup gets the true answer, and the mounts are detached as after a removal. Any such refusal starts the move in the background.
Once that has ended, however it ended, no call is refused again for that directory at that place.

**Cost.** None that we know of. A mount beneath a directory that has left could not be reached anyway.

**Tests.** `a_directory_that_leaves_a_mounted_folder_frees_its_name_whatever_is_mounted_beneath_it`, and `a_rename_that_looks_like_a_loop_is_not_refused_for_ever`.
