# Another machine can overwrite a running program

**Found by** an independent tester.

**Open.**

**How it shows.** `cp new prog` fails with `ETXTBSY` on the machine that is running `prog`. On any other it succeeds, and the program dies of `SIGBUS`, as on NFS.

**Cause.** Each kernel counts the writers and runners of its own inode. The servers know who has a file open, but not what for.

A fix needs a committed mark at each `exec`, and a test of that mark at each `open` for writing. A read-only credential can commit no mark, and no program could start while its set is read-only. We have not built it.

**Test.** `a_running_program_cannot_be_opened_for_writing_on_another_machine` is expected to fail.
