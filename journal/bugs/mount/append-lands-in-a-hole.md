# A hidden append landed in a hole that a truncation had left

**Found by** a model that checked its record of clients' calls against the promises, on real mounts.

**How it showed.** One machine emptied a file of 8 KiB, one wrote at 64 KiB, and one appended through `io_uring`. In 233 of 300 rounds the append lay at 8 KiB, behind zeroes.

**Cause.** The kernel turns `RWF_APPEND` into a write at its size. The leader lets such a write land in a hole, because an append there has only come before the extension.
That is false if a truncation came between.

**Narrowed.** A [hold](../../decisions/holds.md) makes the append land before the truncation. With them, 0 of 300 rounds showed it.

For a truncation without a hold, the leader now remembers its last cut. It refuses a hole beyond that to a write whose client had not seen the cut, and the caller gets `EINTR`.

**What is left.** That attempt falls short in two ways. Level 2 cannot store the cut, so the next leader does not know of it. And what the client had seen when it sent the write may be newer than
the size that its kernel had read. To refuse every hole would end the bug, but would give `EINTR` to machines that each write a part of one file.

**Tests.** `nor_does_it_if_the_truncation_took_no_turn` was seen to fail without the leader's note. `a_hidden_append_lands_in_no_hole_that_a_truncation_has_left` is the same with holds.
`nor_does_it_if_that_truncation_had_another_leader` still fails.
