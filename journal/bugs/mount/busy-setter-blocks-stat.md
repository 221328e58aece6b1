# A busy thread held up everybody's stat

One user's busy thread held up everybody's `stat` of a file.

**Found by** the independent review of 4a7cdd4.

**How it showed.** An ordinary user called `chmod` on its file, and then spent 20 s in `sendfile` between two devices. Root's `stat` of the file took as long.

**Cause.** Before it raises the kernel's size, the mount waits until the last caller of `SETATTR` has taken its answer, which would undo the raise. It took a runnable thread
for finished only once that had used user time.

**Fix.** There is no wait if the answer had at least the size that is wanted, so only growth on another machine leads to one. And system time counts too, so the wait ends
once the thread has had 20 ms of a processor. A thread that is starved even of that still holds the `stat` up, as it would hold up writers on a local disk.

The times used to be those of the whole process, so a busy sibling could end the wait too soon. They are now the thread's own.

**Cost.** None.

**Tests.** `posix::setters::a_setter_that_goes_on_to_work_in_the_kernel_holds_up_no_stat`, and `waking::tests`.
