# A sound set put its new inodes on one that was unsure

**Found by** reading, and shown on 18 real servers: one set was down, and another restarted.

**How it showed.** In the third set, 9 of 12 calls of `mkdir` took 0.4 s. Each tried the unsure set, and then gave up on it. By our reading, a sound set that was nearly full would have given `EROFS` instead.

**Cause.** An unsure set [now refuses all changes](../../decisions/stopping-in-doubt.md), but placement looked only at its servers and its room.

**Fix.** It is no longer chosen. A file still joins its directory there, since the name must wait anyway, and a plain restart should scatter no files.

**Test.** `a_sound_set_makes_its_files_and_directories_without_a_set_that_is_unsure`.
