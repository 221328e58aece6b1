# `F_OFD_GETLK` with `F_UNLCK` showed others' locks

**Found by** a model that compared lock calls with those of Linux.

**How it showed.** That call asks for the open file's own locks. It gave another owner's, and never its own.

**Cause.** The mount took any kind of lock but an exclusive one for a shared one.

**Fix.** The mount answers from what it has told the owner, which now includes each range's mode.

**Cost.** None.

**Tests.** `an_open_file_that_asks_for_its_own_locks_is_shown_no_others`, which we saw fail without the fix.
