# Requests about snapshots and sealed files went their own way

**Found by** a review of the design, and an independent check on real mounts.

**How it showed.** They were not counted, so their errors and hangs raised no alert. In an outage a fault in a sealed file got `SIGBUS` after 15 s, where 60 s is promised. `df` on such a file showed the volume, and `quota` said that it needs root.

**Cause.** They had a dispatcher of their own, and a read that was tried only once.

**Fix.** They pass the one dispatcher, and a read waits as other reads for the page cache do. Only the checks of clocks and lost locks are left out, since nothing there changes.

**Cost.** Each takes the meter's lock, which is reasoned. A plain `read` of such a file fails after 60 s of an outage, as a fault does, since the two send the same request.

**Tests.** `requests_about_snapshots_are_counted`, `pages_of_sealed_files_and_snapshots_wait_out_an_outage`, `a_sealed_tree_shows_its_quota_and_is_copied_whole_by_mv`.
