# A server started without its drives

**Found by** a review of the design, and shown by an independent check on real processes.

**How it showed.** A second `OPTIONS=` line dropped `--drives`. The server started, waited ten minutes, and rebuilt all its large files onto its flash. One empty drive also ended that wait at any start, so with three drives mounted late `status` said to delete sound files. And a verification passed over a drive that was away.

**The cause.** A store with no place for drives was treated like one whose drives were unmounted. Any drive without rows counted as just added. Nothing told the verification that a drive had come back.

**The fix.** The server refuses to start. A drive is new only if no store has noted a generation on it. While a drive has failed, `status` says to bring that back, and not to delete. A verification does not end while a drive is awaited, and begins again if one has returned.

**The test.** `a_server_whose_files_lie_on_drives_does_not_start_without_them`, `an_empty_drive_that_was_there_before_a_restart_does_not_end_the_wait_for_another` and `a_store_that_has_lost_data_also_verifies_a_drive_that_was_away_meanwhile`.

**The cost.** A second reading of all fragments, if a drive comes back during the first.
