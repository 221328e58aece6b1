# A listing left out names that have the same hash

**Found by** the independent review of 4a7cdd4.

**How it showed.** Of 1,000 files with crafted names, all were found by name, and 256 were listed. `fsck` called the others orphans.

**The cause.** A listing resumes after a position, which is a hash of the last name. The hash has no key, and names that collide are easy to make. Whenever a page ended
among them, the rest were skipped.

**The options.** A keyed hash needs every directory to be rewritten. To refuse a colliding name is an error that no local disk gives, and leaves those that exist
already unlisted. An offset has no room for both a position and a name.

**The fix.** A line that has the position of the next gets a bookmark as its offset: a number above all positions, under which the client remembers the name. `List` can resume after
a name, also one that has since been removed. The last line of a full page is held back, since its successor is not known.

**The cost.** A page has 255 lines in place of 256. A mount remembers the last 65,536 bookmarks, which is at most 20 MB, and nothing unless names collide. An older one gives `EINVAL`. The format is as it was.

**The test.** `a_listing_shows_every_name_of_many_that_have_the_same_position`.
