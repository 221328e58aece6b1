# A restart and a short pause together deleted open files

**Found by** a model's independent attempt to break the code.

**How it showed.** A set's servers restarted, and 2 s later five mounts were paused for 5.7 s. In 2 of 8 rounds, files that they had open and unlinked were deleted. Such files are promised to outlast a pause of 6 s.

**Cause.** A restarted server took every inode for open until 6.9 s after its start. But it keeps mounts waiting for its first 2 s, and they tell of their open files only once they are welcomed. That left them under 5 s.

**Fix.** The 6.9 s count from the end of that wait. File locks needed no change, since a mount's hello and pings already vouch for them.

**Cost.** After a restart, the room of deleted files comes back 2 s later.

**Test.** `a_file_without_a_name_outlives_a_restart_and_a_pause_of_nearly_six_seconds`, in the simulator.
