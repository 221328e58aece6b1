# The new gate kept a squashed root from sealed files that it had reached by a path

**Found by** the independent check of the gate, with no fault. A program whose working directory lay below a closed folder got `ESTALE` for sealed files, and for no others.

**Cause.** The kernel keeps a sealed file's name for all users, so no lookup shows how the caller has come. The gate took that for a handle, and asked for the right to search every folder up to the top.

**Fix.** On a mount that squashes root, a sealed file keeps its usual node, and so gets the caller's own lookup. The gate's special case is gone.

**Test.** `a_squashed_root_that_works_below_a_closed_folder_reads_its_sealed_files`.

**Cost.** Sealed files on such a mount are only as quick as unsealed ones. This was not timed.
