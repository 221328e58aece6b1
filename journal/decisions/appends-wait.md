# Appends wait while the kernel's size is false

Status: superseded by [holds](holds.md) and [the fence](fence.md). Appends still wait for up to 5 s of a gap.

## The problem

One number in the kernel is the end of every read, the count of `FIONREAD`, and the position of the next append.
At two times the mount cannot make it true, and each was a known issue with a failing test.

- `cut-off-appender`. Out of touch, the mount has no true size. It made reads ask by adding 4 GiB, but not if the file
  had an appender. `sendfile` then stopped at the old end.
- `put-off-cut`. A smaller size would wait for a locked page, that page for the leader, and the leader for the notice.
  So the notice was confirmed with the old size in place, and `FIONREAD` and the next append counted from that.

## The options

| Option | Verdict |
|---|---|
| Raise the size, and refuse each append that starts from it | Right, in ten lines. But `stdio` drops its buffer at `EINTR`, so a stall of one second would cost a logger a line whenever `tail -f` ran beside it. Kept as the last resort |
| Answer that no byte was written | `stdio` repeats that, but Rust, Go and coreutils take it for an error |
| Have the kernel restart the call | It rejects a reply with `ERESTARTSYS` |
| Always lower at once, since the kernel sets its size before it cuts | Ends `put-off-cut`, but turns each such case into a chance of `raise-behind-cut`, which is worse |
| **Hold the inode's lock while the size is false** | Built |

An append reads the size only once it has the lock, and no read needs that lock. So a thread of the mount calls `chown`,
and gets no answer until the size is true. That is the **gate**. If a write has the lock already, its answer is kept back instead.
The gate opens after 5 s in any case, so that an outage still ends in errors.

A cut that is put off now leaves a **lookalike:** the new size plus a multiple of 4 GiB. That takes a raise, which needs no page,
and `FIONREAD` has only 32 bits. So both cases are now one state, with one set of refusals behind it.

## What we got wrong

- The gate's thread reaches its file through the top directory, whose `GETATTR` and `OPENDIR` asked the servers. Those are
  exactly what is away. Both are now answered from memory for that thread. The simulated kernel has no such walk, so a test on a real one guards it.
- A page-in that had its bytes allowed a cut, and went on allowing it after a notice had taken those bytes back. Seed 28 of
  `every_kernel_has_a_change_by_the_time_that_it_returns` showed that once the timing had moved. It was a second way into
  `raise-behind-cut`. A cut now needs the bytes of its page, or the exclusive lease. That test then held on 300 seeds.
- A write that shares the inode's lock, or has none, can be answered after the next has taken it. No barrier then shows that it is over.
  A notice waited 0.5 s for that, and in 1 of 2,292 random histories a write waited 10 s and got `ESTALE`. The mount now looks at the thread.
- A racing appender's first fault waited 10 s for the true size, which its own locked page put off. It no longer waits there.
- At first an append that got past a lookalike was refused too. An independent check saw 11 such `EINTR`s in 110 s with no fault.
  Those appends overlap the truncation, so a file that was opened to append now gets `queued-appends` instead.
- Not all of them overlap it. The gate counted as shut after 10 ms, even if its thread was late, so the truncation returned and the next
  append began 4 GiB out. With six copies and eight spinning processes on four cores,
  `an_append_beside_page_ins_has_its_position_after_a_truncation_elsewhere` failed in 4 of 18 runs. A lookalike now waits up to 0.2 s for
  the lock, and it failed in none of 54. It cannot wait for ever, since the lock's holder may need a page that waits for this notice.
- An append that began in a long outage and outlived it still got `EINTR`, also on a hard mount. The full check found that, in
  `three_servers_give_an_error_and_never_a_hang_or_a_false_absence`. We had written the refusal into the manual, and taught the random histories
  to repeat the call. Both were wrong: an `O_APPEND` write had been promised never to need repeating. `EIO` for every such append was
  no cure either, since a stall of one second must fail no call.
- `utimensat` and `setxattr` ask for attributes while they have the inode's lock. That answer waited for a raise, and the raise for a barrier
  behind the same lock, until 10 s were over. After 50 ms the mount now looks at the call. [A hidden caller](../bugs/mount/hidden-utimensat.md) still waited so.
  A mix of such calls on three mounts stalled once in 45 s before, and never in 180 s after.

## What it costs

- Nothing while the size is true. A gate takes two threads, and delays its raise by up to 10 ms, or 0.2 s for a lookalike.
- An append gets past after a gap of over 5 s, beyond 256 gates at once, or if the gate's thread is late. If it began in an outage that
  fails calls, it gets `EIO` like the others. Otherwise it lands, and leaves a wrong position: that is `append-in-a-gap`.
  Under a limit on file sizes, the kernel sends it `SIGXFSZ` instead.
- In an outage, the first calls that need the lock of such a file fail up to 5 s later.

## What is left

**`refused-append`.** A file that gets `O_APPEND` from `fcntl` is still refused, in a gap or beside a lookalike. It may have had no gate, so to spare it would leave a
position 4 GiB out after a truncation that had long returned. The random histories append in that way. They now accept a refusal only after
a truncation elsewhere, or a sign that the mount has fallen behind.

**`queued-appends`.** An append that overlaps a truncation takes the kernel's size back up when its thread wakes. The next append
starts from there and does the same, so a busy appender never found the true size again. Now the first append closes the gate.
But those that were queued for the lock are ahead of the gate's thread, and a running thread can take the lock before a waiting one.
Only a refusal would make those right, and it would hit every busy logger whose log is rotated by truncation.

**`raise-behind-cut`.** We looked again for a cure, and built none. A fault locks the page that is being cut, and waits for the leader.
Once that page is served, the cut will zero its end. So it must be served before the size rises, or not at all.

| Cure | Why not |
|---|---|
| Fail the page-in until the cut has the lock | A fault gets two more tries (`filemap_fault`), and takes the lock again before the cut has woken |
| Lower by a short read, which cuts nothing (`fuse_read_update_size`) | The page then counts as read, so this needs its bytes and its lease too |
| Let page-ins pass a notice at the leader | Another machine may have the lease, and its write-backs wait behind the same notice |
| Have the extender wait after its commit, outside the leader | An `ftruncate` keeps its kernel from writing back until it is answered. So it cannot give up the lease that the fault needs |
| Always leave a lookalike first, and cut only with the lease in hand | Complete. But each machine with the file open `O_RDWR` would take the exclusive lease after each truncation, and could then hold the file up for 7 s. Doing so only for files that have been paged in leaves the first fault |
