# Writing a sparse file twice stopped the whole set

**Found by** the independent review of 4a7cdd4.

**How it showed.** A user wrote 200,000 scattered pieces, truncated the file, and wrote 40,000 again. All six servers spun in one checkpoint until their WALs were full, and a restart took six minutes.

**The cause.** Spans are keyed by their ends, so a search for a range went on until it met a live span beyond it. After the truncation, each of the 40,000 searches passed all 200,000 deleted rows. So did each read of a hole.

**The fix.** A span's row covers at most 256 stripes, so every search has a last key. A checkpoint's searches each begin where the one before has ended. Repair asks only for the extents that it needs.

**The cost.** A run of more than 1 MiB of a file takes several rows. The migration to format 8 cuts up the long ones.

**The test.** `neither_a_checkpoint_nor_a_read_of_a_hole_passes_all_the_deleted_spans_of_a_file` counts the deleted rows that scans pass.
