# The salvage of a disputed save deleted the file

**Found by** a model's test of the operator's tools, on real processes.

**How it showed.** A program wrote a new file and renamed it over the old one. Only one server kept that. After the salvage there was neither file, and `status` said healthy.

**Cause.** The old inode was put back with no links, and so was collected. The new one was on one store, and was taken for deleted.

**Fix.** By [one rule](../../decisions/putting-back.md), a version that changes any name never replaces the kept stores'. Our first fix asked only for a link, and an independent check lost the file again.

**Cost.** A disputed rename or deletion is undone. That is the known issue `disputed-names`, as is the loss of the name if only the holder is kept.

**Test.** `a_salvage_of_a_disputed_save_keeps_the_file_that_it_replaced`, with and without later changes of the old inode.
