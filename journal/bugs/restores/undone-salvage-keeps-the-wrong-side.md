# A salvage that was taken back left the wrong side's directories

**Found by** a model's test of the operator's tools, on real processes, in 3 runs of 3.

**How it showed.** The wrong side had moved `/show` into a directory of its own. After the second salvage the tree was in `/lost+found`, beside files that could not be decoded.

**Cause.** The first salvage had copied those inodes to the right stores, and nothing said that these had lacked them. The mend then let the later move win.

**Fix.** A rejected store notes each inode that it gains, in an empty aside. That comes back by the same rule as any other version: the store sets its copy aside, and lacks the inode again. The forecast counts it as taken for deleted.

**Cost.** Up to 5,000 rows, which count as quarantine until they are given up. Inodes beyond those stay as before, with all their bytes.

**Test.** `a_salvage_that_is_taken_back_leaves_nothing_that_only_the_wrong_side_had`. It was not run without the fix, but follows the script that showed the bug, which now passes too.
