# A damaged index does not raise `SixfoldDiskIsDamaged`

Open.

**Found by** a model's test of the operator's tools. Another staged it with real processes.

**How it shows.** A server whose index is damaged sets its store aside and heals, and no alert says that its disk is suspect.

**Cause.** The alert counts only damaged fragments.

**The attempt.** [An unfinished patch](../../unfinished/disputes-and-damaged-stores.patch) adds a gauge for a store that was set aside. Its libraries compile, but no test has been run on it.

**Test.** `a_damaged_index_raises_an_alert_although_it_has_healed_before_any_scrape`, which is expected to fail.
