# `seal --remove` deleted another user's private folder

**Found by** a review of the design, and shown by an independent check on real mounts.

**How it showed.** Bob moved a folder of mode 0700 into Ann's tree while she sealed it. Her seal failed with the top sealed, and her `seal --remove` deleted his files. Separately, `policy` printed a name from inside such a folder.

**Cause.** The removal had root's powers everywhere beneath a sealed top. The walk reported whatever path it had come by.

**Fix.** A removal empties only a directory that is fixed, which takes its owner or root, or that the caller can fix now. It tries that on all of them before the tree ends, and takes it back if one refuses. The walk cuts each path that it reports at the first directory that the caller may not list, and lists no directory twice.

**Cost.** A removal lists each directory once more. That is reasoned.

**Tests.** `a_removal_spares_anothers_folder_that_was_never_made_a_part_of_the_tree`, `a_refusal_names_nothing_in_a_folder_that_is_closed_to_its_caller`.
