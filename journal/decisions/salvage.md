# A salvage that asks

Status: current.

Why the operator chooses what a salvage keeps, writing off instead of erasing, and a store that was called healed too soon.

## The problem

An audit salvaged a set, put three or four of its right folders back, and salvaged again. Over 80% of the files were lost. We repeated that with 40 files, 20 of them
newer than the first salvage's state, and four right folders. The second salvage erased the 20 on all four, though it could have decoded every one.

Two guesses of the servers combined.

- **They chose the winner.** A rebuild supersedes all of a store's earlier history, so after a salvage the right folders look merely old. The two stores that the first
  salvage had rebuilt counted as intact, and their lack of a file counted as its deletion.
- **They erased without the quarantine** on any store that was known to be old. That rule came from [a simulator seed](replica.md), in which four quarantined copies left too few servers
  to say that a file was gone. We had argued that an old store's copy needs no protection. But "old" only says that a peer remembers something else.

## Who chooses

Nothing on the disks tells a right folder that was away during a salvage from a backup that was taken before a disk was replaced. Both have a lower count of rebuilds than
their peers remember, and both hold files that the peers lack.

| Option | Verdict |
|---|---|
| Keep the larger side, and count a rebuild as a fork | Right for four folders against two. With three against three it is a coin toss, and it lets four old backups overrule two current stores. Not built. |
| Never touch a losing store: the operator moves it away, and gives its server an empty folder | Destroys nothing, and needs the least code. But with three against three only three fragments of each stripe are left, so even the files that both sides have are lost. Not built. |
| The operator names the stores to keep, sees a forecast, and confirms | **Built.** |

We had turned the third option down before, because a wrong list loses data silently. The forecast takes the silence away. In the test above, keeping the two salvaged
stores forecasts that the newer files go into quarantine, and keeping the four right ones that all 40 come back whole.

The forecast must not be a second implementation that drifts from the first. So the rules are pure functions in `protocol/src/salvage.rs`, and both the command and the servers
call them. To make that possible, the decision that an inode is gone moved out of everyday repair, where it had depended on which peers were intact at that moment, into the step that
goes by the confirmed roles. The plan also names each server's boot id, since a folder cannot be swapped without a restart. After a question on a terminal, the command works the forecast out again, and stops if the losses differ.

## Writing off instead of erasing

| Option | Verdict |
|---|---|
| The ordinary quarantine, in which a copy shows as partial | Four such copies make the inode unanswerable, and nobody can end their quarantine. This is the seed above. |
| Show every quarantined copy as absent | Three stores that go back unnoticed would then turn `EIO` into a false `ESTALE`, and right folders that returned would quarantine their copies too. Not built. |
| A tombstone over the kept data | Tombstones spread, and would erase the file on the next right folder that came back. Not built. |
| Copy the inode to an id of its own | Would also save versions that are overwritten, but rewrites every byte on disks that may be nearly full. Not built. |
| A second kind of quarantine, which shows as absent and which only a salvage enters or ends | **Built.** To clients and peers it is the same as erasing, so no other rule had to change. |

A test keeps the wrong side on purpose, with three right folders, and later brings the other three. The newer files then have three fragments on the right folders and three in quarantine, and all come back.

That quarantine at first lasted only until the next mount. The counter of inode numbers went back with the kept side, so that mount's files took the ids of the written-off ones, and erased them.
The command now raises the counter to the highest on any store. Going by the highest id in the set would miss a block that a running mount holds and has no file in.

## A store that was called healed too soon

`heal` exited as soon as a rebuilt store had cleared its loss in memory, and the superblock followed within 250 ms. A crash in between brought the loss back, and with a second disk
replaced by then, the set was read-only. We could have had the health report alone read the synced superblock. But the store also told its peers that it was intact, so the loss itself now lasts
until the sync, for every purpose. Looking for relatives, we found that `heal` could say "every server holds everything" while damaged fragments were still waiting for their first repair.

## Wrong guesses

- Our first test salvaged six empty folders, and passed on the old code. Empty stores remember nothing, so nobody counted a rebuild, and the right folders showed as a fork and won.
- We first meant to call an old store complete whenever no kept store remembers more of it. A store that is half rebuilt passes that test, because its peers remember its new history, and its
  gaps would have counted as deletions. Now some rejected store must be the reason that it is called old.

## What is left

- A rejected store's version of a file or directory that the kept stores also have is overwritten, with no quarantine. The forecast counts these, and tells the operator to copy
  those folders first. A quarantine is a mark on the one replica that a store has of an inode, so it cannot keep a second version. That would take a second copy of every such file, on disks that may have no
  room for it, and a way for a later salvage to bring it back. `cp -a` of the rejected folders does the same with no new format, and putting such copies back is tested. So we have not built it.
- The counter of inode numbers is raised only when the set has healed, and only by a command that is still waiting. A mount that starts before then can still take the id of a written-off copy.
  If all six stores have gone back, none knows the true count.
- One or two right folders that come back after a salvage pass for old disks, and catch up unasked. The files that only they have go into the ordinary quarantine.
- The forecast goes by versions, and reads no stripes. It counts every file with data whose newest version is on fewer than four stores, even if only its mode has changed, and it sees only [the damage that a store has found](../bugs/commands/forecast-ignores-damage.md).
- The last step is still a flag in everyday repair.
