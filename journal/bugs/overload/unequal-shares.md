# In an overload some machines got a fraction of the others' turns

**Open.** The fix below is undone, and kept as [a patch](../../unfinished/equal-shares.patch). It came with two other changes of timing, and together they failed the simulator's
tests of crowds. Nobody has yet tried each by itself.

**Found by** a model's test in the simulator, written for the unfair waits that the manual admitted.

**How it showed.** Machines with the same programs overloaded a set for a minute. The table has the turns of the worst served, and the mean.

| Machines, programs on each | Before | With the distance corrected |
|---|---|---|
| 60, 4 | 109 of 192 | 134 of 167 |
| 60, 16 | 63 of 199 | 104 of 175 |
| 60, 48 | 44 of 262 | 159 of 199 |
| 240, 12 | 4 of 20 | 14 of 18 |

**Cause.** A mount holds work back by how far its round trips exceed the server's distance, for which it takes the shortest of them, up to 0.2 s. One that had connected during the overload took
a part of the queue for distance. It rested less or not at all, and the others rested the longer.

**Fix.** While a server tells of a queue, the distance is at most what that queue leaves of a round trip.

**What failed.** Going by the server's word in place of the mount's own measure left one machine with 93 of 204, and cost up to 40% of the turns. Capping the distance by the most that any pong had left unexplained
changed nothing, since a first pong is often written before its server knows of the queue.

**Cost.** These overloads serve 10 to 24% fewer calls, since all now rest.

**Test.** `machines_that_are_alike_get_alike_shares_of_a_jam`, of which three cases failed before the fix. `machines_in_a_jam_keep_their_file_locks_and_their_nameless_files` has always passed.

## What stays

This is `farm-jam`. Every entry of a hot inode goes to all six servers, and each serves its messages as they come. So an append to an unrelated file, with another home, took up to 8.5 s.
Its mount also rests like those that cause the load. And the calls under way ended up to 45 s after the load. A cure needs servers that take turns
between inodes, which we have not tried.
