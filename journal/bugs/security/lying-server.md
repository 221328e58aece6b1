# One server's word can stop its set

Open: one server's credential can stop its set. Two attempts, and why they failed.

**Found by** whom was not recorded. It was the known issue `lying-server`.

**How it shows.** A thief with a server's credential greets the other five, and says that it remembers later runs of each. All five take their stores for old, and stop until a salvage, even once the thief has gone.

**The cause.** That is also how five old folders are found out, by the one server that has the right one.

**Two attempts.** Each was built, and each made the known issue's test pass.

| Attempt | What it broke |
|---|---|
| A store counts as old only on the word of two peers | Five tests of old folders and salvage failed. In `a_right_folder_that_returns_first_after_a_fork_waits_for_the_rest`, 8 of 20 seeds lost files or gave wrong answers |
| A store takes its loss back once no accuser is in reach | No test of old folders noticed, so we wrote `five_old_disks_serve_nobody_even_after_the_only_server_that_knew_better_has_gone`. A new mount read older bytes, with no error |

Both trade a stop, which takes a stolen key and which a salvage ends, for wrong answers after an operator's mistake. So neither was kept.

With unsigned greetings no rule could do better: the five hear the same from the thief as from an honest server that then dies.

**The fix.** Each store signs the history in its greetings, and its peers store the signature with their memory. An accusation counts only with it. Stints are signed in the same way, since a thief
could otherwise make up restarts of a server that is down, and so make mounts refuse the set. A server's credential can no longer salvage or evict.

Four cases were not in the first plan.

- *A replaced server's old signatures must still count.* Otherwise five old disks in five new machines would outvote the sixth. So any credential that the slot has ever had will do.
- *Formats 7 to 9 kept no signatures.* To ignore those memories would let old folders through during an upgrade. A store takes a peer's unsigned word until that peer has voted with a signed history, by when it has said all that it knew.
- *A thief can leave a badly signed history of its own slot.* The real server would not believe that, its peers would, and it would never count again. So a server checks its own memory too before it condemns anybody.
- *To check every greeting* would take up to twelve signatures, several times a second, under the server's mutex. Only a memory that would condemn a store is checked, and only stints that are news.

**The cost.** A server signs up to four times a second while its store changes. A greeting and a superblock each grow by eleven or twelve signatures, each with its certificate.

**What is left.** A thief who answers *at the server's address* can still [hand out false data](../../../docs/security.md#what-is-not-defended), and show mounts a false chronicle, since mounts check no signatures.

**The tests.** `a_set_goes_on_once_a_server_that_has_called_all_stores_old_is_gone` and the three after it. `five_old_disks_serve_nobody_even_after_the_only_server_that_knew_better_has_gone` is unchanged.
