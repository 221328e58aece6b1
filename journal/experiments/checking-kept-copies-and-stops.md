# Checking kept copies, disputes and unsure sets

A model that had written none of [kept copies](../decisions/kept-copies.md), [stops](../decisions/stopping-in-doubt.md) or [borrowed receipts](../decisions/borrowed-receipts.md) read them, and tried them on real processes at 8a19d08a.
In the runs with load, three or four writers made, overwrote, renamed and deleted files, and compared each file with its allowed contents before each change. Each run was made once.

## What broke

- [A fork stopped a running set](../bugs/restores/a-fork-stops-a-running-set.md), and [an intact store gave up its evidence](../bugs/healing/intact-store-forgets-its-evidence.md). The simulator found both, in the seeds from 1000 to 2499.
- [New inodes went to an unsure set](../bugs/restores/new-inodes-on-an-unsure-set.md).

None lost data or gave a wrong answer.

## What held

| Trial | Outcome |
|---|---|
| Two sets under load, and 28 faults in turn: empty, old and damaged disks, two new disks, crashes of a set and of all. Up to five peers restarted with the faulty server | No dispute and no wrong byte in 12,500 changes. One `EROFS`, with two new disks |
| A mount that only read, and was paused during 19 of those faults | It refused no set |
| Two power cuts of ext4 at the making of the kept copies | Either no copy or a whole one, and no salvage begun |
| A salvage of the wrong side, deletion of all files, load, and a power cut | Two generations of copies kept their checksums. The manual's steps brought back all 120 names |
| More load, and then `rm -r` of all copies | The store that was put aside had not changed. Each folder shrank from about 165 MiB to 36 MiB within 6 s |
| A wrong salvage and its mend, with moves across two sets and directories newer than the backup, then taken back | All 663 names were right, although the mend had changed the other set |
| In a dispute: an old disk, an empty one, and a crash of everything | It stayed, and no mount was served |
| `--give-up` with the holder down, twice at once, again, and killed | The holder's return stopped the set again. No later write was undone |
| `--keep` with a server down, killed amid a crash, again, and taken back with three right folders | Refused, finished, harmless, and the disputed write was back |
| 15 kinds of change on an unsure set | Each gave `EROFS` and left nothing. Reads, locks and a new mount worked, and a hard mount waited until `--admit` |
| A rolling restart after `--admit`, `add-set`, and a restart of the old set before the new had started | No error under load |
| A restart of both sets, one 0, 2, 4 or 8 s late | One `EROFS`, at 8 s |

## Rough edges

- Each refused change holds its directory's lock in the kernel for 5 s. A listing waited 35 s behind seven of them.
- A first fault in a writable mapping on an unsure set ended in `SIGBUS` after 78 s.
- A holder's folder from during a dispute stops the sound set again if it is restored later. `--give-up` ends that, and later writes stay.
- We gave a disputed set an old disk and an empty one at once, and then stopped the holder. Neither had caught up, so `--give-up` left the set without a quorum. We did not trace why they had not.

Not tried: full disks, reverts with memory, large stores, and the upgrade.
