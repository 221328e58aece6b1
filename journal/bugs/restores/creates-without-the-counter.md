# Creates failed when the counter's numbers were of no use

Creates failed if no home could lead the counter, or a writer took their ids.

**Found by** the simulator, after the fix for [tampering with the counter](../security/writer-tampers-with-the-counter.md). Who staged it was not recorded.

**How it showed.** In three ways, all in the simulator:

- A mount reached five or six servers, none of which reached four peers. Its first create failed after 20 s of trying. That began when [only homes could lead the counter](../security/writer-tampers-with-the-counter.md).
- A writer planted files under the next 300 ids of another mount. That mount's create tried one after another, ever more slowly, and failed after 100 s.
- A server's credential deleted the counter, and every create on the set failed for good.

**The cause.** The counter was the only source of numbers, and its numbers can be foreseen.

**The fix.** In each of the three cases the mount draws a block of 1,024 at random, from a sixteenth of the numbers that no counter uses. The seed is the moment of the draw, in nanoseconds.

**The cost.** In such a partition, one create in 1,024 [waits a quarter of a second](../names/create-waits-for-declining-homes.md). Two random blocks are the same with odds of 2<sup>-34</sup>, and even then a birth is refused while its id is in use.

**The tests.** `a_mount_creates_and_writes_although_no_home_can_for_minutes`, `a_writer_that_takes_the_ids_which_a_mount_is_about_to_use_fails_no_create` and `a_counter_that_an_administrator_has_deleted_stops_no_create`.
