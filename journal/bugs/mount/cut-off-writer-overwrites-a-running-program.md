# A writer that was cut off overwrote a running program

A mount was cut off for 5.5 s during an `open`. The call succeeded, and a program on a sound machine got `SIGBUS`. A file that was being written could be run likewise.

**Found by** a model that checked a record of calls under faults.

**Cause.** The question whether anybody runs the file ended after 5 s with whatever answers it had, and none counted as no.

**Fix.** Under four answers decide nothing. The mount then reads the inode, which waits or fails as any call in an outage does, and asks again.

**Cost.** None without an outage.

**What is no bug.** A runner that is itself silent for 7 s can be overwritten. Nobody can tell it from a dead one, whose program must not stay unwritable for ever. It gets `SIGBUS`, and never runs on mixed pages.

**Tests.** `a_machine_that_is_cut_off_does_not_take_silence_for_consent`.
