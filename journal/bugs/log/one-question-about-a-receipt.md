# A broken connection turned a write's retry into `EIO`

**Found by** seed 23002286. A rename failed with one server cut off.

**Cause.** Its vote had gone to that server's home, and the directory's replies were pruned before the retry. The client then needs five stores' word that the write has left no receipt.
It asked each once, and one question was lost with a connection that was back 0.2 s later.

**Fix.** It asks again for as long as any call waits for servers, and stops as soon as two stores have said no.

**Test.** `a_write_whose_home_is_lost_outlasts_a_pruning_and_a_broken_connection`. The fix costs nothing on any other path.
