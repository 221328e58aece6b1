# Two machines stored into one file while its set could only be read

**Found by** a model that tried to break hard mounts.

**How it showed.** Two servers were down for 10 s. Both machines went on storing, and afterwards one got `EIO` from `fsync`, with its stores gone.

**Cause.** Such a set cannot commit an exclusive lease. Reads must still work, and a fault does not say whether it is a load, so a shared lease stands in.
A write-back does not say which bytes were stored either, so two machines' pages cannot be merged.

**Fix.** On a hard mount the fault waits for the exclusive lease. So do loads, if the file is open with `O_RDWR` there.

**What is left.** Any other mount would have to fail its loads after the wait, although its set can be read. So it keeps the stand-in, and the known issue `rival-stores`.

**Test.** `two_hard_mounts_keep_their_stores_in_a_set_that_can_only_be_read`.

**Since then,** [no mount has the stand-in](stores-without-a-lease.md).
