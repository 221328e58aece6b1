# An unlock succeeded although the writes that it guarded were lost

**Found by** a review.

**How it showed.** A program wrote behind under a lock on another file, and lost those writes in a pause. Its unlock succeeded, where lost stores fail it.

**Cause.** Each call that publishes had to remember writes and stores apart, and three dropped the result for writes. A rename or link saved no stores, and an exchange did not look at its target.

**Fix.** All go through `Mount::save_before`, which takes the kind of call and saves both. An owner's last unlock fails if the mount has lost writes since its first lock. An older loss does not count, or one program's would fail every later lock.

**Cost.** By reasoning, a rename or link of a file with unsaved stores waits for their commit.

**Tests.** `a_loss_fails_the_unlock_that_guards_it_and_an_fsync_after_the_close`, `a_rename_saves_the_stores_into_its_file`.
