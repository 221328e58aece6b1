# The reason for a server's end was not its last line

**Found by** CI, on a busy machine: `old_nodes_that_an_upgrade_has_left_behind_change_nothing_and_say_why` failed once.

**Cause.** The main thread printed the reason, and the other threads went on logging until the process had ended. Ten lines or more came after it.

**Fix.** The main thread keeps the lock on standard error from that line on.

**Test.** That one. It meets the race only by chance.
