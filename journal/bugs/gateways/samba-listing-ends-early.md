# Samba's listings succeeded with names missing

**Found by** an independent check of 0.3.0. A listing had 200 of 2,000 names when the gateway's mount was killed, or lost a file lock.

**Cause.** Samba skips each name whose `stat` fails, and takes a failed `readdir` for the end.

**Fix.** For a dead mount, the guide has systemd kill Samba, within the 3 s for which calls still wait. No test runs that under systemd.

**Still open.** Under a lost lock every call fails. Having lookups wait instead was not built: the holder is one of Samba's processes, and would wait in its own lookup and never let go.

**Test.** `a_listing_through_samba_is_whole_or_fails_when_a_lock_is_lost` is expected to fail.
