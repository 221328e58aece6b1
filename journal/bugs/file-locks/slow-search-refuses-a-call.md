# A slow search of `/proc` failed the call of a program that had let go

**Found by** a model that looked into two tests which failed now and then on busy cores: `a_lock_that_is_lost_with_its_mount_stops_its_program_on_the_next_mount` and `a_file_that_is_opened_anew_does_not_pass_for_one_of_a_dead_mount`.

**How it showed.** A program closed its dead mount's locked file, and still got `EIO` from the next mount. We could only stage that. The two tests passed 32 times each, 16 at once on four cores, so this may not be their only cause.

**Cause.** Only a search of all processes finds that the lock has been let go. A call waited 5 s for that, and was then refused on the word of a search from before the `close`.

**Fix.** A read or a lookup is refused only once a search that began after it has found a holder, or after 100 s.

**Cost.** While a search is held up, a refusal comes as much later.

**Test.** `a_program_that_has_let_go_is_not_refused_because_a_stranger_holds_up_the_search`, which we saw fail without the fix.
