# NFS's `COMMIT` vouched for writes that were lost

**Found by** a review, and then shown by an independent check with Ganesha 4.3.

**How it showed.** A gateway lost a write under write-behind. Its client opened the file again, and `COMMIT` succeeded, in 3 of 3 tries. So it did on a second gateway that had taken over from a dead one.

**Cause.** The mount forgot a loss when the open file was closed. Ganesha ignores the error of that `close`, and commits by an `fsync` of another descriptor.
For a dead gateway, a client goes by a verifier, which is the second in which Ganesha started. Two gateways can have the same.

**Fix.** The file keeps its loss until an `fsync` has reported it, and cannot be renamed or linked until then. The guide sets `NFS_Commit`, so that no write is answered to an NFS client before it is saved.

**Cost.** By reasoning, NFS clients gain nothing from write-behind, and each of their writes costs the gateway an `fsync`.

**Tests.** `a_loss_outlasts_its_writer_until_an_fsync_has_reported_it`, `a_loss_fails_the_unlock_that_guards_it_and_an_fsync_after_the_close`.
