# A set has gone back only if its stores fell short together

Status: current.

## The problem

[Admission](admission.md) took two stores that fell short of another set's marks for a restore. The fault budget allows any number of losses, one at a time, and the marks may be older than all of them.
So sound sets [stopped](../bugs/restores/healed-damage-stops-a-set.md) [themselves](../bugs/restores/replaced-disks-stop-a-set.md). The simulator had missed it: no seed counted a mend as a failure, and none lived long.

## The options

| Option | Outcome |
|---|---|
| Count every loss that ends as a rebuild, and give hearsay a count of rebuilds | Not built. It changes every log entry, and a lost sync that nobody notices is still no rebuild |
| Save each new word at once | Not built. It does nothing for a witness that is down |
| Void all earlier marks once a store is admitted | Not built. While the witness is down, a set that has restarted is never admitted |
| Go by [debts](audits.md) alone, which repair makes good | Not built. A move that the servers finish leaves none, and a writer can leave them out |
| **Ask the chronicle,** as mounts do | Chosen. It needs no new message or record |

A store that falls short finds the first stint in which it lacked the mark, and the moment at which it caught up. It does the same for the other slots' marks in that testimony.
It is cleared if no other lack overlaps its own, or if the set knew of its loss. A run that the chronicle lacks is from a past that the set has left, and clears nobody.

That holds only if every run in a mark is on record. So a server votes only once its stint is on its disk, and clients keep no position of a server that does not vote.

## The numbers

`--runs lives` takes two sets through sixteen mishaps in turn, and then restores one. Without the chronicle 7 of 100 lives failed: six by a mend, and one by a server that stayed suspect.
With it, none of 800 did. One of those missed its true restore, as it did without, because rebuilds still excused unknown runs. That rule is gone.

## What is left

A run can be on its own disk alone, if the power fails within a quarter of a second of its first vote. Should that disk be lost too, its mark accuses it until the witness has asked again.
Two such accidents, with the witness silent from the first to the second, would cost a mend.
