# NFS refused shared locks on files that cannot change

**Found by** an independent check during the work on 0.4.0, in a sealed tree and in a snapshot.

**Cause.** Ganesha opens a file for writing to take any lock, and settles for reading only after `EACCES` (`fsal_find_fd`).

**Fix.** Such an open by handle gets `EACCES`, in place of `EPERM` or `EROFS`.

**Still open.** On a read-only mount the kernel gives `EROFS` itself.

**Tests.** `nfs_grants_shared_locks_in_sealed_trees_and_snapshots`. `nfs_grants_a_shared_lock_on_a_read_only_mount` is expected to fail.

**Cost.** A look at the system call, only for an open that is refused.
