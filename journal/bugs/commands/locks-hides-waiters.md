# `sixfold locks` left waiters out, and did not say so

`sixfold locks` left out the waiters of a busy mount, and did not say so.

**Found by** the independent, [recorded check of the promises](../../experiments/promises-checked.md).

**How it showed.** With 72 programs on five mounts waiting for twelve files, it listed four or five of a file's six waiters.

**Cause.** The waiters come from the mounts' reports, each of which has room for 16, for all files together.

**Fix.** The command names each mount whose report is full. The limit stays, because every server keeps a report for each client. It costs nothing.

**Test.** `seeing::locks_says_so_if_a_mount_has_too_many_waiters_to_report`.
