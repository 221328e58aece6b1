# Two cut links stopped the schedule, and nothing said so

**Found by** an independent check of 0.3.0.

**Cause.** Only the first server that answered took snapshots, even if it could not write.

**Fix.** Any server of set 0 takes one that it has seen due for 10 s more than the server before it. `status` and an alert say when the schedule is two minutes late.

**Test.** `the_schedule_goes_on_while_the_first_server_lacks_two_links` and `a_snapshot_that_has_gone_for_room_and_a_schedule_that_has_stopped_are_named`.

**Cost.** Five more reads of the catalog every 10 s. Making room still rests on the first server.
