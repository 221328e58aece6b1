# Did the tests get weaker on the way to 0.3.0?

The first work for 0.3.0 removed several mechanisms: the forecasts of rings, the asides of salvages, and disputes of one file. About sixty tests were deleted or renamed,
and more were changed. Somebody who had written none of it read every change to a test or a checker since b0e84e99, and compared it with its author's reasons.

One passing test became a known issue. No seed changed, and no limit on a call's time was raised. The mended tests below found no bug in the product.

## What had lost its test

| What nothing checked any more | How that came about | Now |
|---|---|---|
| A hidden append that races with appends, truncations and `stat` | The racing tests got `O_APPEND` and the option `io-uring`. The test of the refusal had no rival | `nor_does_a_hidden_append_that_races_with_appends_or_truncations` |
| A hidden list of tiny buffers inside a file, whose first request looks like a small overwrite | Its replacement wrote past the end of a file of four bytes | `a_hidden_list_of_tiny_buffers_does_not_pass_for_a_small_overwrite` |
| Hangs among refused calls | Every mix with a ring or a hidden thread moved to mounts with the option | `so_it_does_on_mounts_that_refuse_hidden_calls` |
| `heal --give-up` asks first. A salvage of a sound set refuses to keep both sides | Both assertions went with the salvage's quarantine, but both guards stayed | In `faults::asides` |
| A restored set's own writes do not hide its restore | The write became a refusal, and only its comment stayed | `what_a_wrongly_admitted_set_writes_does_not_make_up_for_what_it_has_lost` |
| A real kept copy still restores every file after `--give-up` | The real test only looked for the folders' names | In `faults::folders`, where a salvage that is run twice must now restore every file too, and not only one |
| A full disk keeps `sixfold-damaged.N` | The known issue had no test, and its fix got none | `a_full_disk_keeps_a_store_that_was_set_aside_as_damaged` |

The first two and the last fail with the program of b0e84e99. For the first two that shows little, since that program had no such refusal.

Most of these have one cause. When a feature becomes a refusal, its hard tests move to the option or go, and the refusal is tested only at rest.
But the races that made the feature hard are the ones in which a call can slip past the refusal.

## What stays weaker

These follow from a decision, so a test cannot be made as strict again.

| Tests | What they no longer demand | Why |
|---|---|---|
| `replaced_disks_catch_up_beside_whatever_a_hostile_writer_has_stored` | That no operator is needed. One gives a dispute up after 60 s, which also adds 3 s each time | [A liar can stop a set](../decisions/stopping-in-doubt.md) |
| `a_mkdir_under_a_hard_wait_outlasts_an_outage_of_all_sets_that_begins_during_it` | The same: an operator admits the set | A set that starts alone takes no change |
| `a_set_that_is_restored_between_two_votes_is_mended` | The set is no longer admitted between the votes | Admission now outwaits such a vote |
| The salvages in `farm::disputes` | That a salvage of all stores picks the version which destroys nothing. The test names the side | The operator chooses, and the kept copies have the rest |
| `a_disputed_file_is_neither_read_nor_changed_while_its_last_holder_restarts`, and three in `farm::rebuilds` and `farm::rollbacks` | That the set works beside a dispute | `dispute-stops-its-set` |
| Those that take a salvage back | That later work and unchanged folders will do. A simulated kept copy is also a snapshot that nothing could damage, so only the real tests and the store's show that it lasts | A salvage is taken back from its copies |
| `a_mend_keeps_every_file_and_every_name_that_a_restore_has_not_taken`, `a_directory_that_a_restore_has_taken_...`, and the helper `names` | That no name dangles before `fsck --repair` | A mend drops no name from a sound set |
| `a_truncation_outlives_its_lease`, `a_hole_outlives_its_lease_and_spares_a_later_write` | That a fault succeeds at its second try. It gets three. By our memory of `filemap_fault`, a mapping with `MADV_RANDOM` gets only two, which was not tried | `raise-behind-cut` |
| The second of those, and the holes of `posix::mixed_load` | A hole beside a mapping that can take stores | `hole-beside-a-mapping` |
| `a_truncation_does_not_wait_for_all_of_a_long_write_elsewhere` | It is now expected to fail, with its body unchanged | The rule that it tested gave wrong positions, which are worse than a wait |
| The simulator's histories | `Disputed` counts as a failed call, and no longer as a wrong answer. A run still fails if the call had to succeed, or its set stays stopped | A dispute stops its set |
| The real histories, and the tests of tears and racing appends | Anything about hidden calls on a mount with `io-uring` | The option promises less |
| `a_hidden_rename_is_not_refused_for_its_own_source`, `a_working_directory_follows_a_move_although_...` | They accept `EINTR` and one `ESTALE` | `racing-names-refused` |
| Two tests of a successor mount in `posix::lost_locks` | That it frees itself by killing the holder | `dead-mounts-lock-stops-its-machine` |

## The known issues whose files went

Each has a test that now runs, or lost the code that it was about. Only the full disk's test was run against the old program here. Some issues are smaller, and not gone:

- Those of rings and hidden calls are still there with the option `io-uring`, and the guarantees list them.
- `successor-kills-a-stranger` and `relocked-child-is-refused` live on in `dead-mounts-lock-stops-its-machine`.
- `reader-misses-a-revert` was deleted although a reader that falls silent at once could still miss one. It is listed again.
- `large-salvage-is-not-undone` has no test with over 5,000 inodes. A kept copy counts none.

## The check itself

We compared the names of all 2,073 test functions at 6191f347 with the reports of its run. Six are missing. Two are the upgrade's, whose report the next part overwrites.
The other four are ignored, as they were before. So the four passes leave nothing out.

Two tests moved to tmpfs with the same limits. One is about flipped bits, which need no disk. The other can no longer mistake a slow sync for a stall, but the stall that it is about needs no disk either.
The set-up of three tests in `lifetime` waits longer, and demands more: the thread that is stuck must wait for a page. What they assert afterwards is the same.

## The last changes

Another reader, who had written none of them, checked the changes that came after that. This was by reading alone.

### The thief's false dispute

In the runs with a stolen server credential, the attacker's greetings no longer carry an open dispute. That alone makes seeds 612 and 1196 pass. **They are not fixed,** and the system is the same.

- **The old expectation was wrong.** Those runs demand service with no operator. But [a dispute](../decisions/stopping-in-doubt.md#a-dispute) must stop its set on one holder's word, and outlast that holder.
  Peers cannot tell a thief from a holder whose disk has since been lost. The decision named only a lying writer as its cost, but a server's credential may do all that a writer's may.
- **For that lie alone, the replacement is as strict about data.** `slander` still tells it under load, and about half of its 60 runs then cut the power. After a salvage it demands progress, healing and every acknowledged write.
  The lost service has a test that is expected to fail.
- **It is narrower.** No run now has a false dispute beside the attacker's other forgeries, or beside drawn faults. `slander` ends it by a salvage. Giving up a dispute that has no holder is left to `a_dispute_outlasts_every_disk_until_an_operator_ends_it`.
  It would be better to keep the lie, and have the run's operator give the dispute up. That is still to do.
- **The manual** said that a server's credential can stop its set. Its page on security did not say that a client's can, as in seed 3239, or that the stop outlasts a revocation.
  Nor did it say that a thief can end a true dispute, since `merge_disputes` believes a greeting's count of ended ones. The set then stops again only if the holder is there. It says all three now.

### The others

| Test | Change | Verdict |
|---|---|---|
| `a_truncation_does_not_wait_for_all_of_a_long_write_elsewhere` | Expected to fail, with the same body | Right, as a listed step back: a wait replaces a wrong position. Its checks of the size and the write's count come after the failing line, and no longer run. Two new tests check the servers' size and the position, but not that count |
| `a_traced_program_outlives_a_pause_of_its_mount` | `is_race` | Sound. The mark only lets a lucky pass count as a miss. `a_program_that_cannot_be_halted_sees_no_old_page_either` runs the same case, and must always pass. But a fix would now go unnoticed |
| `a_paused_mount_shows_no_page_to_a_program_that_it_may_not_trace` | No longer ignored. A new test, with `is_race`, shows its issue | Stricter |
| `an_exit_saves_stores_before_it_frees_a_lock_although_its_memory_lives_on` | Takes the lock before it counts | The old test asked for more than its name and the guarantees do. A lock that is freed early still fails it, though now only if the count comes before the save. The failure's output was not kept, so the diagnosis is from reading |
| `an_unlock_that_cannot_save_stores_says_so_and_spares_a_read_into_their_page` | Takes its lease before the first page | The same assertions. The old order is now refused, which the changelog lists as a break |
| The mappers of `posix::halts` | Started through `env`, and paused by process number | The same load, times and assertions |
| `every_kind_of_ring_call_is_refused_and_changes_nothing` | One more case | Stricter |
| `packages.sh`, the scenarios' prelude, `a_long_read_ahead_gives_way_to_another_machines_writes` | They know `fuseblk` | As strict |
| `an_append_gets_its_position_after_an_extension_that_its_mount_has_missed` | Its issue's name | No change |
| The simulator's regressions | Six more seeds, and none removed | Stricter |

## What the mount's tests have got back

| What was weaker | Now |
|---|---|
| The histories made no call through a ring | `so_is_every_history_with_a_rings_writes` must pass. With a ring's reads too, it is an expected failure of `ring-tears`. A ring's `RWF_APPEND` is that of `ring-overwrites` |
| A fault had three tries beside a lost lease | Beside a hole it has two again. Beside a truncation two still fail, which is an expected failure of `raise-behind-cut` |
| Two tests accept `EINTR` or one `ESTALE` | Each already had a strict twin, as an expected failure of `racing-names-refused` |
| The tests on real clocks run on quiet cores, since a `mkdir` once got `EINTR` | They still do. That is `old-path-is-interrupted`, whose test is expected to fail. [On crowded cores](histories-on-crowded-cores.md) it did not come again |
| The test of forking mappers passes on the old keeper | `a_census_follows_a_chain_of_forks_to_its_end` has each process fork and exit just as it is visited, so one listing cannot pass it |
