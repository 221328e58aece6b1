# A killed mount tore a stripe of a write through a ring

Programs overwrote files through `io_uring`, and their mount was killed. In up to 12 of 24 files a stripe kept bytes of two writes for good.

**Found by** a model that tried suspected losses on real processes.

**Cause.** Each piece of such a call was committed by itself.

**Fix.** The mount [reads the rest from the ring](../../decisions/forecasting-hidden-writes.md). That page has the wrong turns, and the case that stays.

**Cost.** See there.

**Tests.** Those that begin with `a_mount_that_dies_during` and are not marked, and `a_list_that_is_used_again_after_its_submission_lends_the_write_no_bytes`.

## It came back on a busy machine

The test with 16 writers of long lists then tore a stripe in 4 of 9 kills. We first blamed the end of parallel direct writes, which had come just before.

**Cause.** The mount read all of a process's rings in one `process_vm_readv`, which stops at the first bad address. Another thread had unmapped its ring since the look at `maps`,
so the rings above it went unread, and the write had no forecast.

**Fix.** Each ring is read by itself. Side by side on busy cores, that load then tore stripes in none of 40 kills, against 4 of 40.

**Test.** The old one passed 12 times in 12 without the fix, since it needs that race. `nor_does_it_beside_a_ring_that_cannot_be_read` needs none.
