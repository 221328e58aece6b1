# An exclusive open through Samba binds only one gateway

**Found by** reasoning, when the guide was written.

**Cause.** Samba keeps share modes in its own `locking.tdb`, and tells the file system nothing.

**Still open.** Gateways could share that through CTDB, which we have not tried. It would bind no mount.

**Test.** `an_exclusive_open_through_samba_binds_another_gateway` is expected to fail.
