# A repair adopted nothing if `/lost+found` led nowhere

**Found by** a model's independent attempt to break the code.

**How it showed.** A repair had made `/lost+found` on another set than the top directory's. That set was then restored from an earlier backup. The next repair could give no orphan a name, and said only that an inode had been deleted.

**Cause.** The name had outlived its directory. The repair made the directory only if the name was free.

**Fix.** The repair removes that name if it leads to no inode, says so, and makes the directory anew. If the old directory turns up later, it is an orphan, and is adopted like any other.

**Cost.** None.

**Test.** `a_repair_replaces_a_lost_and_found_that_leads_nowhere`.
