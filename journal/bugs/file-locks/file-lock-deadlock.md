# Deadlocked `fcntl` locks waited for ever

**Found by** a model that read the manual for admitted failures.

**How it showed.** Two programs that waited for each other's ranges both went on waiting, where Linux gives one `EDEADLK`.

**Cause.** Nothing looked for a circle, and no leader sees more than one file.

**Fix.** From level 3, a process that has waited for 1 s notes beside each of its locks on which file it waits, and follows such notes once a second. A note is only a hint: the queue of that file must show the wait. A circle counts once each of its waits has been seen twice, and only the owner with the highest id gives up. As on Linux, locks of open files take no part. If `/proc` hides the call, they do.

**Cost.** Such a waiter makes one commit for each file on which it has a lock, and a read each second for each step of its search. Linux refuses the call that closes the circle, and at once. Here any one member is refused, a second or two later.

**Tests.** `one_of_two_programs_that_wait_for_each_others_ranges_is_refused`, which was expected to fail until now, and `just_one_of_three_programs_in_a_circle_of_files_is_refused`, which we did not run without the fix.
