# One unmapped id in an access list shut everybody out

**Found by** a model that tested names and permissions on real mounts, at e036ebb7.

**How it showed.** A mount ran in a user namespace, and a folder's list named an id that the namespace lacks. Every path through that folder gave `EINVAL`.

**Cause.** The kernel reads a FUSE list in the mount's namespace, and rejects all of it for one such id.

**Fix.** A check is given the list without those entries. The leader still goes by the whole list.
A program that reads the list still gets `EINVAL`, since `setfacl -m` would write a shortened one back, and so drop the others' entries in silence.

**Test.** `an_id_that_the_mounts_namespace_lacks_shuts_nobody_out_of_a_folder`.
