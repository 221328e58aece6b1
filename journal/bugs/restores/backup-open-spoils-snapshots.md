# `backup open` spoiled snapshots that its folders had

**Found by** a review of the design, and shown by an independent check.

**How it showed.** All six folders had a snapshot, and files were deleted after three had been copied. In the open backup those gave `EIO` under `.snapshots`, and the command exited with 0. The folders themselves were unharmed.

**The cause.** An early folder was brought to the later version without keeping the one that it left. Two more ways led to the same end. The servers spread one late folder's news that a snapshot was deleted, and its tombstones erased the others' retired inodes.

**The fix.** A folder passes through each version that another has kept, and keeps it. A snapshot lives if four folders have it, whatever the others say, and the list shows just those.

**The test.** `folders_from_any_moments_spoil_no_snapshot_that_four_of_them_have`.

**The cost.** One more comparison for each kept version of an inode on which the folders differ. That is reasoned, and not measured.
