# The guard against misplaced appends refused ordinary writes

**How it showed.** The [fix for asynchronous appends](bug-asynchronous-append-overwrites.md) was tried with ordinary programs on two mounts. Two `fio` jobs that each wrote a half of one file stopped with `EINTR`, through `libaio`.
With the mounts in PID namespaces of their own, as in containers, so did plain `pwrite`. There, 47 of 200 racing `echo >status` failed too, and so did an `echo` to a log that the other machine had emptied.

**Cause.** Every sequential write starts at the kernel's end of the file. If its flags could not be seen, it was refused whenever another machine had resized the file. C's `stdio` does not repeat a write after `EINTR`.

**Fix.**
- The flags of `io_submit` are read from the caller's memory, on a thread that may wait. Such a write is then neither refused nor misplaced.
- A write from `io_uring` or a hidden caller goes ahead if it replaces only a gap. The leader judges that within the write. A hidden caller's also goes ahead beyond the end of the file.
- A hidden caller that opened the file with `O_TRUNC` is taken at its offsets.

**Why no rule is right for both.** A hidden `pwrite` at the kernel's size and a hidden `pwritev2` with `RWF_APPEND` take the same lock and send the same request. Whatever the mount does is done to both.
An error is one that a local disk would not give the first, and success misplaces the second. A short write is no way out: its bytes must land somewhere, and `git`, `cp` and SQLite take a write of nothing for a full disk.
So the refusal is kept where an append would destroy data, except after `O_TRUNC`, which is how shells and compilers open their output, and hardly how a program opens a shared log.

**Cost.** A read of the caller's memory for a `libaio` write that may be at the end. `WriteAtEnd` has one more field. In the three cases above, an unseen `RWF_APPEND` lands at the old end, as it always did before.

**Tests.** In `posix::stale_ends`: `machines_that_each_fill_a_part_of_a_file_are_never_refused`, `a_write_through_io_submit_that_proc_shows_is_never_refused` and `a_hidden_shell_may_redirect_to_a_file_that_another_machine_is_changing`.
Two tests there show what is left, and are expected to fail.
