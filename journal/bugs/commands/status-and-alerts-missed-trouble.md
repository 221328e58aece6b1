# A full set was healthy, and hung disks raised no alert

**Found by** a trial of the user documents, and a review of the code.

| Symptom | Cause | Fix |
|---|---|---|
| `status` printed "healthy, 0 bytes free", and exited with 0 | Room was no part of a set's condition | The condition `full`, and the alert `SixfoldSetIsFull` |
| Frozen disks made a set read-only for two minutes, and no server's alert fired | `SixfoldSetCannotWrite` counted processes. `SixfoldDiskIsSlow` divided zero by zero finished syncs | `Health` has the rule by which `status` counts a server, and the page exports it. `SixfoldDiskHangs` names the disk |
| The suggested `sixfold heal --salvage 0` failed for want of `--volume` | Advice was fixed text | `advice::command` repeats the program's name and the flags that found the volume, quoted for a shell |
| Every metric had the same help, and `promtool check metrics` refused the page | One string for all. The page was OpenMetrics, which that check does not read | A counter's comment is its help, and the page is in Prometheus's text format |

Exporting what `status` knows was not enough. An idle server syncs nothing, so its disk can hang unseen, and `status` only notices because it asks for a sync. A scrape now asks too,
at most once in 5 s, since anybody may scrape.

**The tests.** `status_calls_a_full_set_full`, `hung_disks_raise_alerts_although_nobody_writes`, `advice_can_be_pasted_as_it_stands` and `each_metric_has_its_own_help_and_passes_prometheuss_check`.
