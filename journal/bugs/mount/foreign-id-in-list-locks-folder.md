# One unmapped id in an access list shut everybody out

**Found by** a model that tested names and permissions on real mounts, at e036ebb7.

**How it showed.** A mount ran in a user namespace, and a folder's list named an id that the namespace lacks. Every path through that folder gave `EINVAL`.

**Cause.** The kernel reads a FUSE list in the mount's namespace, and rejects all of it for one such id.

**Fix.** A check was given the list without those entries, while the leader went by the whole list. That worked on a real mount.
A program that read the list still got `EINVAL`, since `setfacl -m` would have written a shortened one back.

We removed that fix and its test again, because [the fence](../../decisions/fence.md) lets no mount run in a user namespace.
