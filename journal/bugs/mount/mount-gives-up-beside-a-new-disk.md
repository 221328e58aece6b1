# A waiting mount gave up beside a server that was behind or had a new disk

**Found by** a model that tested the operator's tools on real processes at e036ebb7.

**How it showed.** After a power cut, four servers came back first and one had missed a change; or three did, one with a new disk. A `hard` mount exited
before the others returned, and left its folder bare.

**Cause.** The mount had a list of three errors that may pass, and these two were not on it.

**Fix.** The list now has the errors that cannot pass, so a new kind is waited out.

**Cost.** A mount of a set that really has lost data takes its whole wait to fail. Its log gives the reason at the first try.

**Test.** `a_mount_waits_beside_servers_that_are_behind_or_have_a_new_disk`.
