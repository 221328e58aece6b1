# One name that could not be made ended a whole restore

**Found by** two independent checks of 0.3.0. A name that a sealed folder lacked, a full quota or one unreadable file left 40 of 50 other files missing, however often the restore ran.

**Cause.** The walk returned its first error. That also dropped the copies that were under way, which left their drafts.

**Fix.** Each name's failure is noted with its path, and the walk goes on. The command lists them and exits with 1.

**Test.** `a_restore_goes_on_past_what_it_cannot_do_and_lists_it`.

**Cost.** In an outage a restore now tries every name before it ends.
