# A signal gave `ftruncate` `EIO` on a cut-off hard mount

**Found by** a model that tried to break [the holds](../../decisions/holds.md). They had brought it.

**How it showed.** A handled signal ended the wait with `EIO`, which says that the truncation may have landed. It had not been sent, so `EINTR` was due.

**Cause.** Another task begins the turn. The outcome of that was unknown, and its error passed for the truncation's.

**Fix.** It now reports that nothing has changed, as other hidden steps do. So does the turn of a `CREATE` that finds its file. It costs nothing.

**Test.** `a_signal_leaves_no_truncation_on_a_hard_mount_in_doubt`, which was seen to fail without the fix.

**What is left.** By reading, the task that takes the exclusive lease passes its error on in the same way. We have not reproduced that.
