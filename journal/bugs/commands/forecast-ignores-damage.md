# A salvage forecast no loss from stores that had lost their fragments

A salvage forecast no loss from stores without fragments.

**Found by** a model's independent attempt to break the code.

**How it showed.** Three stores lacked their extent files, as after a backup that skips large files. The forecast said that all 50 files would come back, and none could be read afterwards. An operator had no reason to look for better folders.

**The cause.** The forecast compared versions, and those were all there.

**The fix.** A store that has found damage no longer counts as a source of fragments, and the forecast names it.

**The cost.** The forecast reads no stripes, so with three such stores it says of every file with data that it may be unreadable. It still cannot know of rot that no read or scrub has met.

**The test** is `a_forecast_does_not_count_on_the_fragments_of_damaged_stores`.
