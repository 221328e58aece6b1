# A move into a very deep tree never ended

**Found by** the independent review of 4a7cdd4.

**How it showed.** An ordinary user nested 40,000 directories, and moved a directory to the bottom. The call did not return, `kill -9` did not end it, and every other
rename between directories on that machine waited behind it.

**The cause.** The walk to the root takes a round trip for each level. It outlasted the time for which garbage collection leaves an intent alone, so the attempt was aborted. The
mount's cache could not hold so many ancestors, so the next walk was no quicker.

**The fix.** The walk stops at 4,096 levels with `ENAMETOOLONG`. The cache holds that many, so if a cold walk is too slow, the next is quick. The attempts
also have [a deadline](../security/false-parent.md).

**The cost.** No directory can be moved to a parent that lies deeper. That is twice as deep as a path can reach. Files can be moved there, and anything can be moved out.

**The test.** `a_move_into_a_deep_tree_ends_and_is_refused_beyond_the_limit`.
