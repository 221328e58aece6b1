# A killed mount tore a stripe of a write through a ring

Programs overwrote files through `io_uring`, and their mount was killed. In up to 12 of 24 files a stripe kept bytes of two writes for good.

**Found by** a model that tried suspected losses on real processes.

**Cause.** Each piece of such a call was committed by itself.

**Fix.** The mount [reads the rest from the ring](../../decisions/forecasting-hidden-writes.md). That page has the wrong turns, and the case that stays.

**Cost.** See there.

**Tests.** Those that begin with `a_mount_that_dies_during` and are not marked, and `a_list_that_is_used_again_after_its_submission_lends_the_write_no_bytes`.
