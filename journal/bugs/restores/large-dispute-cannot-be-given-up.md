# The dispute of a large file could not be given up

**Found by** a model's test of the operator's tools, on real processes.

**How it showed.** A disputed file took over half of its holder's free room. `--give-up` timed out, and the file kept giving `EIO`.

**Cause.** Such a commit stays in place, and the command knew only of asides.

**Fix.** A server also reports the disputes that are in place. Once one is given up, its next repair discards the copy.

**Cost.** None.

**Test.** `a_dispute_with_no_room_for_a_copy_can_be_given_up`.
