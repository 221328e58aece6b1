# A far mount cannot move a directory into a busy tree

**Found by** a model's independent attempt to break the code.

**How it showed.** One mount listed a directory, and another kept changing the ancestors of a second. A third, whose packets were delayed, moved a subdirectory from the first to the second.
With 150 ms each way and ten ancestors, or 300 ms and three, it got `EIO` after 135 s. With 100 ms and six it succeeded after 10 s.

**Cause.** Between its first votes and its last, a move [walks up](../../../crates/fs/src/transaction/ancestry.rs) from the new parent, one round trip for each ancestor. A second walk is meant to come from the cache,
but a directory that keeps changing is not leased whole, and at 300 ms a lease is over when it arrives. Whoever waits for the move's intent aborts it after a time that goes by the waiter's own latency. So every attempt is aborted.

**A wrong guess.** We left this open because the proof that moves make no loop seemed to rest on the order of that walk. It does not.
Take the moves of a loop, and the last of them to get its directory's vote. Every other edge of the loop has been voted for by then, and
stays until the loop closes. So a read of any of those directories, at any time after that vote, finds the edge or its intent.
The model now lets a walk read any one directory out of turn, and its scenarios still hold.

**Fix.** A call remembers the ancestors that it has met, and its next walk asks them all at once. It follows the answers for as long as
each names the next guess. And a call that has twice been aborted after a second or more has its intents ask for that much more patience, up to 3 s.

| One-way delay, and ancestors | Asking at once, alone | Patience alone | Both |
|---|---|---|---|
| 300 ms, 4 | moves | moves | moves |
| 20 ms, 400, against garbage collection | moves | fails | moves |
| 150 ms, 19, and then 600 ms, 4 | fails | fails | moves |

**Cost.** Whoever needs a name that such a call is moving waits for it, and for 4 s if its machine has died. A call that needs more than that between its votes still fails.

**Tests.** `a_far_mount_moves_a_directory_into_a_busy_tree`, its neighbour, and `a_move_into_a_deep_tree_commits_over_a_slow_network`, all in the simulator.

**Later.** At 900 ms the move still failed. A rename that has been aborted for its slowness now goes to the directory's home, as [an errand](../../decisions/errands.md).
`a_mount_that_is_most_of_a_second_away_moves_a_directory_into_a_busy_tree` is the test.
