# A ring's append landed inside the file after a pause

**Found by** `no_append_lands_in_room_that_was_made_during_a_gap`, which a model wrote. It failed once on busy cores.

**Cause.** A hidden write at an end that the file had outgrown in a gap was refused only if that was the last size that the mount knew before the gap.
A notice that has waited in the socket can give the mount the new size before it hears of the gap. We found that by reading, and have no trace of the run.

**Fix.** Just after a gap, such a write is refused at any end that the kernel may have had and the file has outgrown.

**Cost.** A hidden write that fills a hole at such an end gets `EINTR` once, in the first 0.5 s after a gap.
