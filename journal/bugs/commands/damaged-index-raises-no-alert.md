# A damaged index does not raise `SixfoldDiskIsDamaged`

**Found by** a model's test of the operator's tools. Another staged it with real processes.

**How it shows.** A server whose index is damaged sets its store aside and heals, and no alert says that its disk is suspect.

**Cause.** The alert counts only damaged fragments.

**Fix.** A gauge says whether the data folder has a `sixfold-damaged.N`, and the alert stays raised until an operator removes that.

**Test.** `a_damaged_index_raises_an_alert_although_it_has_healed_before_any_scrape`.
