# Handles of sealed files and of files in snapshots go stale

**Found by** the first trial of handles.

**Cause.** Such a node's number is mixed from its era and its inode, and cannot be taken apart.

**Still open.** A handle has room for only that number and a generation. No other numbering has been tried.

**Test.** `the_handle_of_a_file_in_a_snapshot_opens_on_another_mount` is expected to fail.
