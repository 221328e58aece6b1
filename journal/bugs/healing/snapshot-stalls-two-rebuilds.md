# A snapshot stalled two rebuilds for good

**Found by** an independent check on real processes.

**How it showed.** A snapshot was taken while one server was down, and two others then got empty disks. Neither was rebuilt, and no mount could start.

**The cause.** After 30 s the server that had missed a commit takes the head from the three that are left. But it wanted four holders of each kept version first, and waited for the two empty stores, which waited for it.

**The fix.** Once two disks are given up, a kept version is taken from three, with its stripes as damaged. One that is on fewer is passed over without waiting for the new stores.

**The test.** `two_new_disks_are_rebuilt_although_a_third_server_has_missed_a_snapshot`.

**The cost.** None.
