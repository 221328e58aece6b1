# Faults and stores waited out the wrong errors

These were `new-disk-makes-an-outage-lose-stores` and `lost-stripe-hangs-a-hard-mounts-sendfile`.

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** Four servers were down for 20 s, and one came back early on a new disk. Stores were dropped and faults got `SIGBUS` at once, even on a `hard` mount.
And with all six up, such a mount's `sendfile` from a lost stripe never returned.

**Cause.** Page-ins and write-backs had their own list of the errors that pass. It lacked `LostData` and `Mending`, and had `Undecided` even when no server was missing.

**Fix.** The list now names the errors that are final, so a new one loses no store. A call does not wait for a file that is undecided although all its servers answer. Its stores are kept all the same.

**Cost.** A fault in a set that has stopped for good waits its 60 s. The kernel asks three times for a lost page, so that `sendfile` takes 68 s to fail.

**Tests.** `stores_into_a_mapping_outlast_a_stop_for_lost_data` and `sendfile_from_a_lost_stripe_fails_on_a_hard_mount_too`.
