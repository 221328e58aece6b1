# Rot in a quarantined copy stops all repair of fragments

Damage in a quarantined copy stopped the repair of all other fragments.

**Found by** the independent review of 4a7cdd4.

**How it showed.** A server went back to a snapshot whose extent store was damaged. After 70 s none of its 20 living files had been repaired, and `heal` did not return.

**The cause.** The server tried to rebuild the fragments of deleted files, which no peer has. Only an inode that was behind rested after a failure, so these were wanted again at
once. The lowest ids went first, so eight of them kept all eight repairs for themselves. Files beyond repair, which each pass wants again, did the same to those with higher ids.

**The fix.** The damage of a deleted inode is forgotten. Every repair that fails rests. Inodes are repaired in the order in which they were wanted.

**The cost.** After a long outage of its peers, the repair of a damaged fragment may start up to 4 s later.

**The tests.** `rot_in_the_copies_of_deleted_files_holds_up_no_other_repair` and `repairs_that_keep_failing_rest_and_keep_no_other_waiting`.
