# The guard against misplaced appends refused ordinary writes

The guard against that gave `EINTR` to `fio`, and to `echo` in a container.

**Found by** an attempt to break the fix for [asynchronous appends](asynchronous-append-overwrites.md).

**How it showed.** The [fix for asynchronous appends](asynchronous-append-overwrites.md) was tried with ordinary programs on two mounts. Two `fio` jobs that each wrote a half of one file stopped with `EINTR`, through `libaio`.
With the mounts in PID namespaces of their own, as in containers, so did plain `pwrite`. There, 47 of 200 racing `echo >status` failed too, and so did an `echo` to a log that the other machine had emptied.

**Cause.** Every sequential write starts at the kernel's end of the file. If its flags could not be seen, it was refused whenever another machine had resized the file. C's `stdio` does not repeat a write after `EINTR`.

**Fix.**
- The flags of `io_submit` are read from the caller's memory, on a thread that may wait. Such a write is then neither refused nor misplaced.
- The kernel [follows](kernels-size-and-owner.md) other machines' changes, so a write is in doubt only while one is under way.
- Such a write goes ahead if it only fills a hole. The leader judges that within the write.

**Why no rule is right for both.** A hidden `pwrite` at the kernel's size and a hidden `pwritev2` with `RWF_APPEND` take the same lock and send the same request. Whatever the mount does is done to both.
An error is one that a local disk would not give the first, and success misplaces the second. A short write is no way out: its bytes must land somewhere, and `git`, `cp` and SQLite take a write of nothing for a full disk.
So the refusal is kept where an append would be misplaced.

**A first fix let too much through.** Before the kernel followed changes, a hidden caller's write also went ahead beyond the end of the file, and anywhere through a descriptor that was opened with `O_TRUNC`. An unseen `RWF_APPEND` could then
overwrite another machine's append. Lost data is the greater harm, so both exceptions are gone.

**Machines take turns at emptying a file.** Without those exceptions, racing `echo >file` failed again: both machines emptied the file, and the later write found that its end had moved. So that race is now kept from arising. The leader turns an
`O_TRUNC` away while the file is empty, under 0.25 s old, and was left so by another machine (`EmptyInTurn`). The mount tries again for up to 0.5 s, and then truncates regardless. Nothing is guessed, so no append can be misplaced.

**What is left.** A hidden caller's write at the end is still refused if it races with another machine's append, or with its `O_TRUNC` after the first write or after 0.25 s. `>>` never is.

**Cost.** A read of the caller's memory for a `libaio` write that may be at the end. Up to 0.25 s for emptying a file that another machine has just left empty. One more operation on the wire.

**Tests.** In `posix::stale_ends`: `hidden_callers_that_race_to_replace_a_files_contents_are_not_refused`, `machines_that_each_fill_a_part_of_a_file_are_never_refused`, `a_write_through_io_submit_that_proc_shows_is_never_refused` and `a_hidden_shell_may_redirect_to_a_file_that_another_machine_is_changing`.
Also `an_append_whose_flag_is_unseen_neither_fills_nor_leaves_a_gap`, `an_append_through_a_descriptor_that_emptied_its_file_overwrites_nothing` and `racing_appends_survive_whatever_their_descriptors_have_asked_before`.
