# Changes under a snapshot spent the reserve, and the snapshot could not be deleted

**Found by** two independent checks, on real processes.

**How it showed.** A full set had a snapshot. Shortening files, punching holes or `chmod` took its disks to the floor. Then `rm` gave `ENOSPC`, and `snapshot delete` hung or freed nothing.

**Causes.**

1. A hole's edges needed no room if the hole freed a stripe, but under a snapshot it frees none. Nor was any change checked for the version that it keeps.
2. A store counted a record's fragments and its place in the WAL, but not the rows that it would become.
3. One floor stopped everything, the catalog's entry and the dropping of versions too.

**Fix.** `ops/charges.rs` has one check for every change that keeps a version, and lists the exceptions: deletions, and what must not fail. Holes are checked unless they pay for themselves.
The store counts rows against the lowest limits. That estimate is high, so it is not in what clients are told: a refusal would be followed by a success. Files can be deleted down to an eighth of the reserve, and snapshots down to a 32nd. So whatever slips through still leaves a way out.

**What the simulator found.** With `--locking per-op`, the empty entry before each write kept the version, so the check saw nothing to charge, and a refused call took room. A full set now gets no such entry.

**Cost.** Two comparisons for each change, and a sum for each record; reasoned, not measured. Once a full set has no room for names, `chmod`, a rename and a truncation to any size but 0 get `ENOSPC`, if a snapshot has the file.

**What is left.** A deletion under a snapshot takes rows and frees nothing, so enough of them can end in `ENOSPC`. The index counts twice against the disk, which should cover deleting all that it has.

**Tests.** In the simulator, whose index can now take room: `changes_under_snapshots_stop_above_the_floor_and_the_set_can_then_be_emptied`, `a_file_can_be_deleted_below_the_floor` and `a_snapshot_can_be_deleted_when_no_file_can`.
