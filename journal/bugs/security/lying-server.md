# One server's word can stop its set

Open: one server's credential can stop its set. Two attempts, and why they failed.

**Found by** whom was not recorded. It is the known issue `lying-server`.

**How it shows.** A thief with a server's credential greets the other five, and says that it remembers later runs of each. All five take their stores for old, and stop until a salvage, even once the thief has gone.

**The cause.** That is also how five old folders are found out, by the one server that has the right one.

**Two attempts.** Each was built, and each made the known issue's test pass.

| Attempt | What it broke |
|---|---|
| A store counts as old only on the word of two peers | Five tests of old folders and salvage failed. In `a_right_folder_that_returns_first_after_a_fork_waits_for_the_rest`, 8 of 20 seeds lost files or gave wrong answers |
| A store takes its loss back once no accuser is in reach | No test of old folders noticed, so we wrote `five_old_disks_serve_nobody_even_after_the_only_server_that_knew_better_has_gone`. A new mount read older bytes, with no error |

Both trade a stop, which takes a stolen key and which a salvage ends, for wrong answers after an operator's mistake. So neither was kept.

**What is proved, and what is not.** With today's greetings no rule can do better: the five hear the same from the thief as from an honest server that then dies. That does not rule out other greetings.
Each store could sign its generations, and an accuser could have to show the signature. That would be a new field in the superblock, which memories from formats 7 and 8 lack, and it was not built.
It would stop this one lie, and not [a server that hands out false data](../../../docs/SECURITY.md#what-is-not-defended).

**The test.** `a_set_goes_on_once_a_server_that_has_called_all_stores_old_is_gone` is expected to fail.
