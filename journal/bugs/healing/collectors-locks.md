# Garbage collectors crowd a server's table of locks

**Open,** as the known issue `collectors-locks`.

**Symptom.** `many_inodes_that_wait_for_a_ruined_inode_hold_up_no_other_garbage` plants 500 inodes whose intents can never be
decided. Since c5f2e2dd a server keeps 1,204 to 1,277 locks in it, where the simulator allows 1,200.

**Cause.** Each of the six servers tries each inode in turn, with a client that locks for itself. The tries wait for the
ruined inode, so they overlap. We have not found what in that commit made more of them overlap.

**Tried.** Counting only the busiest peer's locks made the test pass, since the product's limit is for each credential. But that
check is weaker than the one that 1bebff9 passed, so we took it out again.
