# A file under steady random writes never heals

**How it showed.** A server that had been away for 20 s had not repaired one busy file after 189 s, and had copied its share of the file several times over.

**The cause.** All entries that arrived during a copy had to wait in the buffer until its end. If they did not fit, the repair began again, and no copy was shorter than the last.

**The fix.** Between two steps of the copy, the server applies the committed entries that it has buffered, and takes the last of them as the copy's target. Each step reads at the target or later, so no patch
overwrites an entry that has been applied with something older. The buffer now has to hold only what arrives during one step.

**The cost.** None. The same entries are applied, only sooner.

**The test.** `a_file_heals_under_steady_scattered_writes`.
