# An open backup deleted its scheduled snapshots

**Found by** an independent check of 0.3.0, which opened a backup on a nearly full disk. The copies were unharmed, but 25 s later the open backup showed no snapshot.

**Cause.** Its servers ran the schedule like any others.

**Fix.** They do not start that work.

**Test.** `an_open_backup_neither_takes_nor_deletes_a_snapshot`.

**Cost.** None.
