# Another machine's rename passes a stalled writer's unsaved writes

**Found by** an independent check of the write lease. It is open.

**How it shows.** A mount with unsaved writes is paused, another machine renames the file, and the first is killed. The file lacks writes that had returned before the rename.

**Cause.** A rename is a vote, and the write lease holds up no vote. It waits only for the log's lock, which a silent mount loses after 2 s.

**What is left to try.** A vote that waited at the leader would keep its intents on the directories for up to 7 s, and hold up their other names. So the renaming mount should wait for the lease before it begins, when its lookup shows one. That has not been built.
