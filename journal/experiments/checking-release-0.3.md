# The promises of 0.3.0, checked by somebody who wrote none of it

**No check found lost data or a wrong answer,** beyond two stated limits. Six promises about time broke. The seeds and the planted bugs fell far short of a release's share.
The project's own random histories then found [a wrong answer](../bugs/mount/cut-seen-then-missed.md).

The code is 70717ab7 unless a row says otherwise, and the real processes ran its release build. They shared 8 to 32 cores with the whole check and with each other, at loads of 200 and more. So every time here is pessimistic, and none was taken again on a quiet machine.

## Nodes failing under load

The rig of [the earlier checks](promises-checked.md) ran its 75 scenarios with seed 748951, and judged 2.4 million calls. Sixty-four held. So did 46 of the 52 promises that it can test.

| Scenario | The slowest call | Limit |
|---|---|---|
| A server that is starved, deaf, on a slow disk, or without its peers | 1.37, 1.93, 1.48 and 1.17 s | 1 s |
| A server 20 ms away; 100 ms away | 2.52 s; 1.63 s | 1 s |
| No server reaches another | 2.81 s | 1 s |
| One server's power cut; calls after a power cut of all | 1.17 s; 2.46 s | 1 s |
| Forty mounts replace one name, with no fault | 2.33 s, among the first calls | 1 s |
| One mount's large packets vanish | 15.7 s, which looks like `jammed-holder-keeps-its-lease` | 10 s |

[The last run](checking-the-fixes-of-0.3.md), on idle cores, broke five scenarios, and all five are among these. We cannot tell how much of the rest is the load. On a build from just before, a change also waited 1.04 s for a silent reader.

## The new features

That rig knows none of them, so we wrote another. Six mounts and twelve servers with two drives each run all the loads below at once, and each call is recorded.
Meanwhile servers are killed, paused or cut off, singly, by twos or all together, and so are single mounts. A data folder is emptied, or a drive is emptied or put back as an old copy.
At the end come `heal`, `fsck`, and a look from a cold mount with two servers of each set dead. Six lies are planted in each record, and all were noticed.

| Feature | What the record must show |
|---|---|
| Snapshots | Each has all that had returned before the command, and nothing that began after it. It has no change without every earlier one, across mounts and sets, and one name for a file that keeps moving. It reads the same later |
| Write-behind | Every read is a prefix in whole calls, and none goes back. It has all that was saved, and all that had returned unless the writer or its set was struck |
| Quotas | No write succeeds over a second after the limit. `EDQUOT` changes nothing, and never comes early. The use is exact |
| Seals | Every mount shows what was sealed, although it had cached older contents. Changes give `EPERM`. No path enters a removed tree |
| File handles | They are the same on every mount, and reach the right, current file while its directories move. `..` follows. They end with the file |
| Gateways | Through Samba, and NFS 3 and 4, no contents, size or name is stale in either direction. Version 4 only read |
| Drives | Frames of up to 2.5 MB read back whole, also from snapshots |

| Build | Faults | Records | Broken | The quota's longest slack |
|---|---|---|---|---|
| a4ad545f | 23 | 197,087 | None | 4.6 s across a restart of all servers, and otherwise 0.4 s |
| 5eb188b8, with `hard` | 13 | 62,194 | None | 0.7 s |
| 70717ab7 | 20 | 20,419 | None | 1.05 s beside a fault, and 0.83 s with none |

It has no power cuts, its drives are folders, and this kernel has no client for NFS or SMB. About fifty single cases, of handles and quotas against moves, links, seals and snapshots, also did what the manual says.

## The scripts of earlier bugs

Of 164, we ran 162, and 143 pass. The two for stalls need four quiet cores, and were not run.

| Outcome | Scripts | Why |
|---|---|---|
| Shows, and is listed | 3 | Two wrong positions after an append, and `one-sets-outage-stops-all-renames` |
| **Shows, and is not traced** | 3 | An append waited 3.7 s beside 600 streams on a slow link. A `stat` waited 16 s beside a tree of 52,000 levels. Forty idle readers made an append cost the servers 5.7 times as much, where 4 is allowed |
| Shows, because snapshots are now scheduled | 1 | A file of 70% of a small set was deleted and written again, and a later overwrite got `ENOSPC`. With the schedule off it passes, as on b0e84e99. So a quick writer can meet the end of the room before a scheduled snapshot is deleted |
| Cannot set itself up, for that same reason | 2 | They wait for a deleted inode to go. With the schedule off, both pass |
| Cannot, because of a refusal or a removed mechanism | 6 | Rings, the shared fate of a machine's mounts, user namespaces, the salvage's quarantine twice, and a store that is now rescued in place of being set aside |
| Did not get to a verdict | 4 | Two ran out of time, one used a mount before it was ready, and one needs a build of 1bebff9 |

One that passes killed its cluster at the end, and left 1,298 threads that no signal ended. That is [a second way to `killed-keeper-hang`](../bugs/mount/killed-mount-never-ends.md).

## Conformance and upgrades

- pjdfstest's 8,798 checks pass, and `fsck` is clean afterwards.
- Programs built from b0e84e99 and e036ebb7 each wrote a tree of 200 files, with holes, links, attributes and access lists. After the guide's steps, made with `dev` in place of systemd, every name, number, time and byte was the same.
  So it was in their backups, opened from all folders, and in place from four of each set.
- All 30 commands and 156 options of b0e84e99 still exist. We compared the help, and did not run each.

## Seeds

We wanted 50,000 on the last code, and had the processors for **8,000.** Each build ran new seeds, of most or all of the ten kinds.

| Build | Seeds | Failures |
|---|---|---|
| a4ad545f | 2,000 from 20001000 | Two creates of just over 1 s, in crowds |
| 4db7c0bd | 6,200 from 21000000 | Five calls of 1.0 to 1.2 s, and a link of 3.2 s. One deleted file was called damaged in a snapshot, with `per-op` only, which is fixed |
| 70717ab7 | 8,000 from 22000000 | Three [needless mends](../unfinished/snapshots.md#the-needless-mend), of which we traced two. One [liar's dispute](../bugs/checks/liars-dispute.md) |

A seed takes about 470,000 steps, and its profile is flat: no function has over 6%, and the checker does not show. So only the compiler helps. All three builds took the same steps.

| Build of the simulator | Processor seconds for a seed |
|---|---|
| Debug | 1.33 |
| Release | 0.83 |
| Release with assertions and planted bugs, `-Ctarget-cpu=native`, and `-Cprofile-use` from 24 seeds | 0.67 |

The profile was as good an hour of changes later, although the compiler discarded it for many functions.

## Planted bugs

There are 171, and **154 are known to be caught.**

- Of the 45 with a staged test, three were no longer caught. One now names another test. One needed 32 cases in place of 8. **`starting-set-ignores-hearsay` still passes its test,** and 17 others near it. We guess that the audits now notice that restore too.
- Of the 126 for seeds, 110 are caught by the first 200 seeds. The script allows 20,000, so the other 16 are undecided. Seven of them were caught on c8feeced.

These nine were caught on neither build. `scripts/planted-bugs NAME` would settle each.

| Seeds tried on c8feeced | Bugs |
|---|---|
| 1,500 | `lease-02-keep-the-later-deadline`, `lease-05-take-a-late-grant-without-four-unexpired-ones`, `lease-08-grant-at-once-after-a-restart`, `fail-an-intent-on-a-deleted-inode`, `erase-without-a-quarantine` |
| 200 | `leave-sizes-unchecked`, `read-from-four-without-a-recovery-entry`, `transaction-06-take-a-deleted-victim-for-a-commit`, `transaction-06-take-a-victim-that-is-being-born-for-one-that-has-voted` |

The first was once caught by 18 seeds in 1,000, so it has probably lost its cover.

## Did any test get weaker?

| Test | Verdict |
|---|---|
| The budgets in `farm/name_costs.rs` | They were 2 to 7% above their counts, and three have since been lowered |
| The published file in `mount_budgets.rs` | It had gone from 5 requests to 6, and is now 4 |
| The 40 s before the check in the test of seals | Sound. `fsck` allows leftovers 60 s |
| A dead client's call beside a snapshot, in `history.rs` | Stricter than before |
| The aborted move in `limits.rs`, the create in `name_budgets.rs`, the streams in `room.rs`, the lone writer in `budgets.rs` | As strict |
| A holder of growth, in `farm/notices.rs` | An author is now answered before its own notice, by design. As strict for every other client |
| The operator who ends a liar's dispute | No check has changed. A dispute about an honest inode still fails the run |

We also read the changes to the protocol, the mount and the store since a4ad545f, and the late fixes in `replica` that [nobody had checked](landing-eight-changes.md#the-rest-of-the-landing), for a way to lose data or answer wrongly. We found none.
The evidence of a folder that is put back has still had no second reader.
