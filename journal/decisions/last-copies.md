# Only an operator gives up a last copy

Status: current, but [a dispute now stops its whole set](stopping-in-doubt.md).

## The problem

Beyond the fault budget, we had several times chosen to keep a set working: past a commit that one server had, past an entry on two, and over a right folder that came alone.
Each choice was written down with its price. We staged them in the simulator, in `last_copies.rs`, and all but one lost a write that could have been put back.

## Keeping readers from a disputed inode

| Option | Outcome |
|---|---|
| The holder commits a log entry that marks the inode | Not built. It changes the very inode whose version the way back compares, needs five servers, and needs a new level |
| A flag in each grant | Not built. A reader needs four grants of six, and a home that has the lock asks for none |
| The peers show the inode as partial | Not built. Calls would fail after 20 s with a false reason, and a mend would take that for an outage |
| **The holder tells each client its list** | The homes are clients too, so they refuse for mounts that cannot reach the holder or are of an earlier release. A client keeps the list while the holder is away |

We had hoped that the holder's first pass would come before the first reader. It does not: a server that starts lets its peers and its mounts in at the same moment.
A server now begins a pass as soon as two peers have restarted, and the dispute stood within a second in 12 cases of 12. A leader that sees the holder's grant sooner does not serve either.

## Two new disks stay as they were

[They are rebuilt after 30 s](two-lost-disks.md), although a write is left on three stores. We looked for something that this gives up. The test changes the file elsewhere, restarts the set, replaces a third disk,
and waits out the quarantine. The stripe gave an error throughout, and came back with the two folders. To stop instead would make every other file read-only, and save nothing.

## What cannot be fixed

- **`young-rollback`.** Let five servers sync a write, and three go back to just before it, before any has heard of the commit. The six disks are then byte for byte those of a power cut in which
  the write had reached only two. That power cut is within the budget, and the set must go on without the write.
  If one server does know of the commit, it can dispute it. But a version does not name its ancestors, so once the peers have more log entries than it has, it looks merely behind.
- **`salvage-overwrites`.** An entry is on two of three complete stores. It was acknowledged if the three old stores had it, and nothing shows whether they did. To drop it would hide a loss, so the salvage keeps it,
  and its stripes give errors. That choice cannot be avoided. The old stores could keep the earlier fragments aside, which we have not built, since no command could choose them afterwards.
- **`unnoticed-restore`.** A set that is reverted with its memory is in a state in which it rightly served before. It learns better only from another set, so each lookup would have to ask one, and one set's outage would stop all.

## Leads that we did not trace

A first version began one more pass at each start, which shifted the simulator's timing. Two tests then failed, and pass again without that pass. Both look like older races.

- In `a_mount_that_misses_a_server_forwards_writes_while_a_disk_is_full`, one case of 24 had a call of 3.1 s.
- In `a_backup_that_is_restored_again_and_again_passes_every_lost_id_that_has_a_name`, a new file's number was not above a lost one's.
