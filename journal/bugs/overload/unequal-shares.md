# In an overload some machines got a fraction of the others' turns

**Open.** The fix below is undone, and kept as [a patch](../../unfinished/equal-shares.patch). It came with two other changes of timing, and together they failed the simulator's
tests of crowds. It has since been [tried by itself](#a-second-try).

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

## A second try

These are the same four jams, one run each, once homes could [hand groups over](../../decisions/hand-overs.md). Each cell has the turns of the worst served, and the mean.

| | 60, 4 | 60, 16 | 60, 48 | 240, 12 |
|---|---|---|---|---|
| As it is | 103 of 135 | 94 of 133 | 168 of 231 | **2 of 9** |
| The patch | 97 of 115 | 107 of 136 | 159 of 199 | **3 of 9** |
| Rests begin at a queue of 0.6 s, and not 0.25 | 89 of 148 | **59 of 148** | 163 of 205 | 11 of 15 |
| Both | 103 of 124 | 99 of 130 | 124 of 186 | 11 of 18 |
| Both, from 0.7 s | 105 of 117 | 83 of 118 | 124 of 186 | 15 of 18 |
| Both, from 0.9 s | 106 of 122 | 120 of 145 | 124 of 186 | **3 of 9** |
| Only the server's word on its standing queue counts | 69 of 77 | 76 of 87 | 143 of 173 | 4 of 8 |
| The same, from 0.6 s | 111 of 113 | 116 of 118 | 121 of 135 | 7 of 12 |

The server's word gives the most even shares, and serves up to 40% less. Later rests with the patch pass the test, but a small change of a constant fails it again, so that would be luck and no fix.
In the last jam the pings and pongs alone take 72% of each server's time. It needs fewer pings before it needs a better rule. Nothing was changed.

## What stays

This is `farm-jam`. Every entry of a hot inode goes to all six servers, and each serves its messages as they come. So an append to an unrelated file, with another home, took up to 8.5 s.
Its mount also rests like those that cause the load. And the calls under way ended up to 45 s after the load. A cure needs servers that take turns
between inodes, which we have not tried.
