# Going on after two lost disks and a missed write

Status: current.

## The problem

Two disks are replaced at once, and a third server had missed some writes. Those are on three stores, which cannot be decoded. The third server could not catch up,
so the new disks had no fourth source, and every file of the set stayed read-only until a salvage.

## The options

| Option | Outcome |
|---|---|
| Count such inodes as [ruined](../bugs/healing/ruined-inode-stops-a-rebuild.md), and end the rebuild without them | Not built. A directory would stay unusable although one copy of it is enough, and the files could not be deleted |
| Start a salvage unasked | Not built. It shuts the mounts out, and makes choices that belong to an operator |
| **The third server takes the commit from the three, with its stripes as damaged** | All else is ordinary: four stores settle the prepared entries, and are the sources for the new two |

We had planned to keep the three fragments aside. They need no keeping, since their version stays the current one. A folder that turns up later is an old store
like any other, its fragments match by version, and the damage heals with no command.

The rule applies only if one of the two stores was formatted empty, which takes an operator's `--format`, and all six servers have been there for 30 s. That is time to notice a disk that was not mounted.
With two old or damaged folders the set still waits, because better ones are likely to exist. [At first](../bugs/healing/two-rebuilds-stall.md) it did so with one, too. In the one run that we traced, both stores were intact 36 s after their start.

## What the test found

- **A right folder destroyed its own fourth fragment.** It had the last acknowledged entry only as prepared, the set had recovered past it, and a repair begins by dropping prepared entries. A file stayed
  damaged in 2 of 6 cases. A repair now first commits any entry whose version a source still shows on a stripe. Salvages gain the same.
  At first only a store that had lost data did so, since we took an intact one's fragments to be on four others too. A model's independent test had the third server miss only a `chmod`, and lost 7 of 8 files
  of which four servers had every fragment. Now every repair does it.
- **No disk could be rebuilt beside a file with a lost stripe,** not even within the fault budget. A repair begins as soon as four peers agree, but gave a stripe up only after hearing five. So it never did.
  One case of six showed this, and an unrelated change of timing hid it again. The counts gave it away: one file's bytes were missing from those repaired. A repair now asks the other peers before it gives up, and does not wait for one that has lost data.
- **Servers that lack the same stripe kept each other busy for ever.** Each try at a repair read the stripe on the others, which reported it as damaged again and began their own. An idle server read one lost stripe
  60 to 108 times in 20 s, and forty such files made a test last 75 s. Damage that is already known now starts nothing, each pass still tries once, and that test takes 3.5 s.

## What is left

A read of a lost stripe fails only after some 24 s, and a file of up to 128 KiB is unreadable as a whole. Both hold after a salvage too.

## Tests

`two_disks_that_are_lost_with_writes_that_a_third_has_missed_are_rebuilt_and_erase_nothing`, which passed 30 cases of 30, and `disks_are_rebuilt_beside_a_file_that_has_lost_a_stripe`.
