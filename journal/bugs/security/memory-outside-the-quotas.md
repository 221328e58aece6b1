# Memory that no quota counted

Three tables of a server's could grow far beyond its limits.

**Found by** reading the code. Who did that was not recorded.

**How it showed.** By reading each of a server's tables against its [limits](../../../docs/security.md#what-a-credential-can-use-up), and then in tests.

| Table | What one credential could take | The fix |
|---|---|---|
| Each session's list of the file locks that it holds | 131,072 in each of 8,192 sessions, which is over 8 GB | They count together with open files |
| Each session's hash table of its locks, which kept its largest size | Over 100 MB for each session, after the locks were released | It shrinks as it empties |
| Answers to queries that wait for a sync, which were counted and not weighed | 512 of up to 29 MiB, for an administrator | 256 MiB in all |

A like reading of every loop that tries again found one without a deadline: an `open` with `O_CREAT` that keeps finding its name taken and then free. It now has the deadline of all other calls. `an_open_whose_name_is_always_taken_and_never_there_ends` shows that. The deadline begins anew after each lost race, up to 4,096 times, so that an overload does not fail the call.

**The cost.** None that was measured.

**The tests.** `lists_of_file_locks_count_against_their_credential` and `answers_that_wait_for_a_stuck_disk_take_limited_memory` in the server, and `locks_that_have_been_released_take_no_memory` in the replica.
