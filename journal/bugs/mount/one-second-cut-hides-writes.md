# A cut of one second hid and destroyed writes that had returned

**Found by** an independent check of write-behind. The manual had admitted the same for a pause of 2 s, a snapshot and an outage.

**How it showed.** A mount with unsaved writes was cut off for 1.1 s, and another machine appended to its files. 16 of 40 files lost writes. A `stat` missed them too.

**Cause.** Only the log's lock kept others from missing those writes. A lock ends for many reasons that are no death: a lease of 2 s, too few servers, a stalled recovery, an entry of an ended era.
And a piece was given up after the 5 s that any call waits for its servers.

**Fix.** A run first commits [a write lease](../../decisions/write-behind.md), which lapses only after 7 s of silence. A piece is sent again until it lands, and the file's count makes a repeat harmless.

**Cost.** Two more entries for each run, and a dead writer holds its files up for 7 s. In a set that cannot write, a file with unsaved writes cannot be read while its writer lives. [The decision](../../decisions/write-behind.md#what-the-lease-costs) has the times.

**Tests.** `a_silence_of_under_seven_seconds_or_an_outage_as_long_loses_and_hides_no_write`, `snapshots_lose_and_hide_no_write`, `a_long_outage_loses_and_hides_no_write_although_calls_fail`.
