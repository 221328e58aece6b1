# A file under steady random writes never heals

A repair could not keep up with steady scattered writes.

**Found by** the independent review of 4a7cdd4.

**How it showed.** A server that had been away for 20 s had not repaired one busy file after 189 s, and had copied its share of the file several times over.

**The cause.** All entries that arrived during a copy had to wait in the buffer until its end. If they did not fit, the repair began again, and no copy was shorter than the last.

**The fix.** Between two steps of the copy, the server applies the committed entries that it has buffered, and takes the last of them as the copy's target. Each step reads at the target or later, so no patch
overwrites an entry that has been applied with something older. The buffer now has to hold only what arrives during one step.

**The cost.** None. The same entries are applied, only sooner.

**The test.** `a_file_heals_under_steady_scattered_writes`.

**Tried against the fix.** `a_copy_that_is_repaired_under_writes_and_faults_equals_the_others` repairs a file under writes, holes, truncations and changes of attributes, while writers die and the repairing
server loses power. It then compares the items, and reads the data through the repaired fragments. 300 seeds found no difference.
