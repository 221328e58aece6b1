# A revoked credential took the volume over

A revoked admin credential took the volume over when a disk was replaced.

**Found by** the independent review of 4a7cdd4.

**How it showed.** An admin credential was revoked on all six servers. Later one got a new disk, and started from the volume file that it had been
installed with. The thief reached it before its peers did, with a description of a higher version that revoked the real clients and not the thief. All six adopted that.

**Cause.** A description was believed on the word of any admin or server credential, and the only record that a credential was revoked had been on the lost disk.

**Fix.** The authority signs each description, and nodes check the signature with the certificate that they already have. `supersedes` also refuses a
description that drops a revocation. Waiting for three peers before believing anybody was the cheaper idea, but it would still have let a thief who moves first undo
everything. A server that has started takes no log entry until three peers have greeted it, and each sends its description first. It now [serves nobody else](revoked-caller-at-a-starting-server.md) until then either.

Those peers may all have started from the same old file, if the set is new. So a server that starts asks another set at once, and does not wait for gossip. A description that its disk has refused is now
saved at a later try.

Older volumes have no signature until an administrator's next command. A node that has never seen one believes an unsigned description that three servers agree on,
so a replaced disk still learns its revocations, and one stolen credential still cannot forge any.

Two copies of the administrator's folder could make different descriptions with one version, and nothing joined them. Now `synchronize` signs their merge:
every revocation, every set, and one credential for each server.

**Cost.** The volume file has two new fields, so an older program refuses a new file. A copy that is edited by hand no longer spreads, unless it is the administrator's own.
`mount --server` needs three servers to answer while the volume is unsigned.

**Tests.** `tests/security/revoking.rs`, `crates/cluster/tests/descriptions.rs` and `volume/merge.rs`. The first test used to race the thief against the peers twenty times.
It now pauses the peers, so that the thief always comes first.

**Tried against it.** A volume was made, and an administrator revoked, with the program from before signatures. It was then upgraded with one disk replaced and every server started from its first
volume file. All six refused the revoked credential, before and after the description was signed.
