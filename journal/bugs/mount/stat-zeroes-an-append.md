# A `stat` beside a mapped store zeroed an append

**Found by** the independent review of 4a7cdd4.

**How it showed.** One machine had stored into a mapped header, another appended `BBBB`, and the first called `fstat`. The file then ended in four zeroes.

**Cause.** The mount raised the kernel's size and then had it drop its pages. The last page was written back up to the new size, with the zeroes that had filled it.

**Fix.** The last page is dropped before the size rises. Also, those zeroes are no stores, so [no write-back commits them](write-back-undoes-a-write.md).

**Cost.** None beyond those two changes.

**Test.** `a_stat_beside_a_store_leaves_another_machines_append`.
