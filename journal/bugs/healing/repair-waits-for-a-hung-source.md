# A repair that writes needed waited 10 s for a hung disk

**Found by** a search in the simulator. An independent test by a model had seen two calls get `EIO` after 20 s beside a broken link and a hung disk, in one run of 22.

**How it showed.** A disk hung while another server was catching up on a file. Writes to that file waited 10 s. Two such waits in a row would give the model's `EIO`, but we have not seen that again.

**Cause.** A repair reads from the first four peers that agree. A peer answers only with what it has synced, so a read from the hung one lasted until the query timed out. The writes needed the repaired server as their fifth.

**Fix.** A question about one inode is given up once it has waited 0.1 s for the laggard, if the inode's leader has offered a relay from four other servers. That offer shows that writes are waiting, and that the repair can do without the laggard. To the repair this is a timeout, and it starts again.

**Cost.** One timer for each such question.

**Test.** `a_repair_that_writes_wait_for_does_not_wait_for_a_hung_source`, in the simulator.
