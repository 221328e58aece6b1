# An append through `fdopen` got `EINTR`, and `stdio` dropped its buffer

**Found by** a model's check of [the false sizes](../../decisions/appends-wait.md), on real mounts.

**How it showed.** Beside another machine's truncation and a fault here, a logger lost a line. A `copy_file_range` within the file could get `EINVAL` instead (`copy-after-a-cut`), and a 32-bit `open` `EOVERFLOW` (`small-file-overflows-32-bits`).

**Cause.** A cut that could not begin left the kernel a size that was 4 GiB too large. The mount refused an append that had started from it, and the kernel took a copy's two ranges to overlap.

**Fix.** The kernel gets no such size, and no append is refused. [Holds](../../decisions/holds.md) keep appends out of a truncation, wherever their `O_APPEND` came from.

**Tests.** `nor_is_one_whose_file_got_o_append_from_fcntl`, `a_copy_within_a_file_is_not_refused_beside_truncations` and `a_small_file_keeps_a_small_size_beside_truncations_and_loads`.
Each was seen to fail without the fix. The random histories no longer accept a refused append.
