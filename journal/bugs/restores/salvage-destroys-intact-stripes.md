# A salvage destroyed stripes that were intact on all six disks

A repair overwrote good fragments that lay between two lost stripes.

**Found by** the independent review of 4a7cdd4.

**How it showed.** Stripes 0 and 99 of a file were overwritten, and three servers then went back to older folders. After the salvage, the 98 stripes in between gave `EIO` for good,
though they had never changed and all six stores had them.

**The cause.** A repair fetches up to 128 stripes in one step, and a step may span stripes that the server has already. The patch covered the whole step. From three sources nothing can be
decoded, so it marked every stripe as lost, and replaced the server's own good fragments. All three old stores did so.

**The fix.** A patch has only the stripes that were wanted. That also holds outside a salvage, where damage on two peers could have cost a third server its good fragment. It costs nothing.

**The test** is `a_salvage_keeps_the_stripes_between_two_that_it_loses`, in the simulator.
