# New seeds, sorted by how they fail

About 2 of 1,500 new seeds failed, so any change of timing could turn the fixed batch of 1,000 red. We ran seeds that nobody had run, and took each kind of failure in turn.
The aim was 20,000 without a failure. The processors were shared with builds, and allowed fewer.

| Code | Seeds | Failures |
|---|---|---|
| 9af50270, before any fix | 5,000 drawn, from 23000000 | 8 |
| With the fixes below | 3,250 drawn, from 24000000 | None |
| The same | 500 each of crowds, snapshots, limps, drives, lives, upgrades, names and leases, and 250 of waits | None |
| With the wait for a victim too | 250 drawn, from 25000000 | None |

| Kind | Seeds | Cause |
|---|---|---|
| A stall beside a disk's loss | 23000838, 23000853, 23000926, 23002039, 23003523, and 9200674 | [The checker demanded reads of three fragments](../bugs/checks/unrepairable-loss.md) |
| A call of just over a second | 23000478, 23004962, and 693017 and 693220 of crowds | [An intent that was long dead](../bugs/names/old-intent-is-waited-for.md) |
| A false `EIO` | 23002286 | [One question about a receipt](../bugs/log/one-question-about-a-receipt.md) |
| A sound set is mended | None of these 5,000, but 3 of an earlier 8,000 | [A made-up debt](../bugs/restores/needless-mend.md) |

Seeds 612, 766, 1196, 1897, 3229, 3239, 5006, 5345 and 9201060 had failed on older builds, and passed on 9af50270 since their timing had moved. So the file lock of 1.16 s in 5006 and the file that was never freed in 5345 are untraced.
