# A second gateway confirmed the writes that the first had lost

**Found by** an independent check of 0.3.0. In a write-behind tree, `COMMIT` succeeded with the same verifier, and a block was missing.

**Cause.** Ganesha's verifier is the second of its start.

**Fix.** `NFS_Commit = true` has Ganesha sync each write before it answers, so `COMMIT` has nothing to hide. Each start also gets a random epoch, which is part of clients' ids too.

**Test.** `nfs_saves_each_write_and_has_a_verifier_of_its_own`.

**Cost.** Write-behind gains nothing through NFS. Elsewhere a write is saved anyway, and the sync is one more request to the mount. That is reasoned.
