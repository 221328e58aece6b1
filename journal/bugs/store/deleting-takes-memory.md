# Deleting a fragmented file took memory without limit

**Found by** the independent review of 4a7cdd4, among the limits that our own documents admitted.

**How it showed.** Deleting 1.5 million runs raised every server by up to 200 MiB at once. A file of 100 GB that was written 4 KiB at a time would have taken 3 GB, and again at each restart.

**The cause.** One checkpoint removed all the rows under a hole, in one batch.

**The fix.** A checkpoint removes at most 100,000 such rows. It notes the rest of each hole in its mark, and the store puts that back into the memtable, below anything newer. So reads see the hole as
before, the next checkpoint begins at once, and a restart finds it in the mark.

A copy that was out of date can also have any number of items when it is erased, as a directory's does. They count towards the same limit, and the mark lists such an inode until all are gone.
Only if the inode is made again meanwhile does the rest go in one batch.

**The cost.** Two fields in format 8, and more checkpoints for a large deletion.

**The tests.** `a_file_of_many_spans_is_deleted_a_few_at_a_time` and `the_items_of_an_erased_copy_are_deleted_a_few_at_a_time`. The store's random tests and the simulator run with a limit of three rows.
