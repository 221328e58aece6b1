# One hung disk made reads of a busy file hang for 100 s

**Found by** the independent review of 4a7cdd4.

**How it showed.** Two mounts appended to a file, one server's disk hung, and a third mount's read of old bytes got `EIO` after 101 s. A lookup in a busy directory did the same.

**Cause.** After 50 ms a fetch asks the spare servers too, but for the version that it began with. They had moved on. The hung server still answered pings, so the fetch went on waiting for it.

**Fix.** An overdue fetch that has enough answers, of which some came too late for its version, asks all servers again for the present version. Under a read lease the read goes to the home.

**Cost.** One more round of fetches in that case.

**Tests.** `a_file_that_is_being_appended_to_can_be_read_while_one_disk_hangs` and `a_busy_directory_can_be_searched_while_one_disk_hangs`, in the simulator.
