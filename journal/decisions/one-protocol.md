# One protocol: 0.3.0 speaks only level 4

Status: current.

Release 0.3.0 cannot run beside an earlier one. The wire's version went from 20 to 21, and the disk format from 10 to 11.

## The problem

b0e84e99 spoke levels 1 to 3, with 18 branches on the level. Each was a second behaviour that few tests ran: truncations without turns, locks without deadlock detection, a sweep time that had to be
asked for. Several known wrong answers existed only there. The fixes for restores change what a greeting means, and the work on names replaces the transactions. To keep both forms of each would have doubled the code that is hardest to get right.

## The options

| Option | Why not |
|---|---|
| Level 4 beside level 3, and a rolling upgrade | Every mechanism that is being deleted would have to stay, for the hours of one upgrade |
| Keep the wire's version, and have the new release refuse a volume below level 4 | Somebody must raise the level before any new server runs. That needs an offline command, the authority's key, and a new volume file on each server and beside each backup. And old and new servers would still exchange greetings that they read differently |
| **A new version of the wire. A lower level in a description counts as 4** | Chosen |

With a new version, the handshake's first twelve bytes keep the releases apart, and both ends name the two numbers. So the floor has nobody to shut out, and nothing needs to be signed before the volume serves.
A backup opens with the description that it has. `sixfold upgrade` still writes level 4 into the description, after which an old server refuses to start by that too.

Format 11 rewrites nothing. Its number is needed because the tag of level 4 reaches a store only with a log entry, and a set that a dispute has stopped logs none. An old program would have opened such a store, and skipped the dispute.

The check that no old peer runs, before a disk is migrated, is the one that guarded the step to format 10. It cannot see an old mount, which only ever calls. Such a mount is harmless: no server answers it, and its locks lapse as a dead one's do.

## What went

The 18 branches, the request `SweepTime` with its state on both sides, and the refusal of a release that is too new for its volume, with the code by which such a server asked its peers.
A release that wants to drop a level must now change the wire's version, so no release can be too new. If that changes, [the entry on levels](levels.md#how-it-is-checked) has the bug to expect.

## How it is checked

- `faults::last_release` runs the real b0e84e99 on two sets, and kills every process amid checked writes, moves of files and directories between the sets, and a counter under `flock`. After the guide's steps the history is linearizable,
  each moved name exists once, the counter is exact, and `fsck` is clean. A second test tries the mistakes: a rolling restart, a forgotten mount, and the old program on a new disk.
- 0.3.0 will be the *old* release of the next rolling upgrade, so its half of that must work now. `SIXFOLD_TRIAL_LEVEL` has the program play levels 3 and 4 in `faults::upgrades`, and the simulator plays 1 and 4. Those differ only in the tags that they write.
