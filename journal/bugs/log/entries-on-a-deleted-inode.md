# Per-op locking made a deleted inode look lost in a snapshot

In one of 2,500 runs with snapshots, all six servers said that they had lost a directory's version. Nothing was lost: it had been deleted before that snapshot.

A mount with `--locking per-op` writes an empty entry before and after each write, and did so for a write that a deleted inode refused. That moved the deletion to a later era. No store keeps a version of a deleted inode, so the eras in between
seemed to lack one. A reader that followed an intent there could have got `EIO`.

Such a mount now writes no entry on a deleted inode, like any other. We did not make the servers answer "absent" for any deleted inode without a version, since that would hide a real loss.
