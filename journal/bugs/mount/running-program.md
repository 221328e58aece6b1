# Another machine can overwrite a running program

Open: another machine can overwrite a running program.

**Found by** a model's independent attempt to break the code.

**Open.**

**How it shows.** `cp new prog` fails with `ETXTBSY` on the machine that is running `prog`. On any other it succeeds, and the program dies of `SIGBUS`, as on NFS.

**Cause.** Each kernel counts the writers and runners of its own inode. The servers know who has a file open, but not what for.

**An attempt.** The kernel marks the `open` of a program that is to be run. We had that `open` take a shared file lock on a byte that no program can name, and had each `open` for writing test that byte. The writer then got `ETXTBSY`. We took it out again, for what we measured:

| | Without | With the lock |
|---|---|---|
| A run of `true`, from two machines at once | 1.5 ms | 4.0 ms: each run commits twice |
| The same with two servers down | 5 ms | 5 s, and then unguarded |
| After a pause of 10 s, a write from another machine | succeeds | succeeds: the lock is lost |
| After that pause, `mv new prog` on the same machine | succeeds | `EIO`, for as long as the program runs |
| Starting a program that another machine has open for writing | succeeds | succeeds |

The second and fourth rows could be mended, with a kind of lock that is never waited for and fences nothing. The others could not, short of a commit at every `open` for writing too. A read-only credential can commit no mark at all.
A mark in the servers' memory, like a watch, needs no commit. But any read-only client could then keep a file from being written, for as long as it liked.

**Test.** `a_running_program_cannot_be_opened_for_writing_on_another_machine` is expected to fail.
