# Turning write-behind off destroyed writes that had returned

**Found by** an independent check of write-behind.

**How it showed.** With no fault, `sixfold policy --write-behind off` on the writing machine cost 26 of 80 files up to 512 KiB each, and their writers got `EIO`.

**Cause.** The change waited for the file's run, but another could begin before it was queued. The leader then refused that run's pieces, since the policy was off.

**Fix.** The policy is checked when the write lease is taken, and a piece lands whatever it is by then. A change of policy or a seal waits at the leader until the lease has ended, even its own mount's.

**Cost.** By reasoning, none for writes. The command waits for one more entry on each file that is being written.

**Test.** `a_change_of_policy_or_a_seal_on_either_machine_loses_no_write`.
