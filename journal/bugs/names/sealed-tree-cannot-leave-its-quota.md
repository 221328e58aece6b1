# `mv` left an empty copy of a sealed tree

**Found by** an independent check on real mounts.

**How it showed.** A sealed tree was moved out of a quota. `mv` failed, and left a folder under the new name that had none of the files.

**Cause.** After `EXDEV` for the top, `mv` tries to rename each name in it, and copies only after another `EXDEV`. It got `EPERM`.

**Fix.** A move out of a sealed directory into another quota gives `EXDEV`. So `mv` copies all, and then says that it cannot remove the old tree.

**Cost.** None.

**Tests.** `a_sealed_tree_shows_its_quota_and_is_copied_whole_by_mv`.
