# A lowering ended early if the file had grown back

Status: fixed.

A change of timing made seed 9 of `a_mapping_has_a_write_that_follows_a_cut_without_a_turn` fail: a write had returned, and a mapper's kernel still had the size of the cut before it.

We first suspected a notice that was skipped as late. In truth the task that lowers a size read its goal only when it began to run, and the next notice had come in between. A look at the kernel's old size then passed for the end of the lowering.
So the mount no longer knew the kernel's size, and could not answer the page-in that held the cut up. The step now goes by the first size that it recorded.
