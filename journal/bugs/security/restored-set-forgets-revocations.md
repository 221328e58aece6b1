# A restored set lets a revoked credential in

Open for machines that have lost their spare folders too.

**Found by** a model that tested the operator's tools, at e036ebb7.

**How it shows.** Set 0 is restored from before a revocation, and starts while set 1 is down. The revoked credential mounts, reads and writes.

**Cause.** The kept description goes back with the data folders. Until another set answers, the servers cannot tell a restore from a power cut, and they serve as after one.

**The options.** They could serve nobody until another set has answered. Then a power cut that kills one set would shut the other too, and a volume of one set would gain nothing.
They now keep [a second copy](../restores/restore-from-before-a-set.md) outside the data folder. That helps only if the machines themselves survive.
If they do not, nothing in the servers' reach has ever held the revocation. Only credentials that expire within minutes could then be refused, and those would need an issuer that is always up.

The guide now has the administrator's volume file copied to a restored set, which closes the gap for those who follow it.

**Test.** `a_restored_set_serves_no_revoked_credential_while_the_other_sets_are_down`, which is expected to fail.
