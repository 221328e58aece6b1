# A lookup after a listing waited for another set

A lookup after a listing waited 5 s for the set of another entry.

**Found by** the independent review of 4a7cdd4.

**How it showed.** It was found by reading, and shown in the simulator. A directory had a subdirectory on a set that was down. After a listing, the first lookup of a healthy file in it took 5 s.

**The cause.** That lookup fetches the attributes of the whole page of entries, for the lookups that will follow, and waited for all of them.

**The fix.** The page is fetched in the background, and the lookup waits for it for 0.2 s at most, or longer under load. That also covers a dead machine's intent on another entry.

**The cost.** If a page is slower than that, some of its attributes are asked for twice.

**The test.** `a_lookup_after_a_listing_does_not_wait_for_the_set_of_another_entry`.
