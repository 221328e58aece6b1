# The position after an append

Status: current. No option is in use, so these positions are [limits](limits.md).

## The problem

The kernel takes an append's offset from its own size, and leaves the position at that offset plus the count. If another machine resizes the file first, the bytes land
elsewhere, and no answer to a `WRITE` can say so. A program that indexes its records by `lseek(fd, 0, SEEK_CUR)` then points at another's.

A model that checked a record of calls found it for an append that began on a paused mount, and in 110 of 200 appends beside another machine's `pwrite`.
With forty appenders, 8,757 of 8,793 positions were wrong.

## The options

| Option | Result |
|---|---|
| A token for the file's end: all machines but one keep the inode locked | Exact on a toy file system with eight mounts: none wrong in 3,030, against 17,290 in 17,295. But a waiting append sends no request, so the token must circle for ever. An idle file took over 240 handovers a second, and forty machines made 334 appends a second. Since `fcntl` adds `O_APPEND` unseen, every shared file would take turns |
| Order the append before the change that it has missed | Not built. That change may have been read without it, and would overwrite its bytes. It does nothing for two appends, or after a pause |
| Take [holds](holds.md) before each extension | Not built. It costs two more commits for each, and a paused mount gives no hold |
| Refuse the append, so that it is repeated | `stdio` drops its buffer at `EINTR` |
| Seek through a copy of the descriptor | The kernel stores its own position afterwards, or else the program looks first |
| The same, with the caller stopped on its way out of the call | Built, and taken out |

## Stopping the caller

[The patch](../unfinished/append-positions.patch) has the code. Before it answers an append that has landed elsewhere, the mount attaches to the caller with `PTRACE_SEIZE` and `PTRACE_INTERRUPT`. The thread stores its position, and stops before
its next instruction. A thread of the mount then seeks through a copy of its descriptor, and detaches. The program gets no signal, and its parent sees no stop.

The seek is a `SEEK_DATA`, because the kernel asks the mount for its result while it holds the position's lock. A `SEEK_SET` could wait for that lock behind
another thread's append, and then take the position back.

Appends of 16 bytes for 6 s, in a debug build, with the whole cluster on four busy cores.

| | Without the move | With it |
|---|---|---|
| Forty mounts, 2 ms apart, in one run | 1,084 a second, p99 60 ms, 6,498 of 6,507 positions wrong | 1,054 a second, p99 78 ms, none of 6,321 wrong |
| Two mounts, back to back, in two runs | 454 and 425 a second | 411 and 352 a second |

While the mount is attached, a debugger cannot attach, and an audit of `ptrace` shows the mount. The seek waits for any other write to the file on that machine.
An append that lands where the kernel expects pays nothing.

## Why it was taken out

A model that tried to break it found four things, the first three with no fault.

- **It lost data.** A second thread read the appended record, and then moved the shared position. The mount's seek came later, 131 times in 500. With `RWF_APPEND`, that thread's next `write` destroyed 125 of another machine's 1,446 records.
  A check that the position is still the kernel's own would narrow that.
- An `execve` in the caller's process took 5 s, in 7 of 20 tries. The attachment waited for it, it for the caller, and the caller for a timer.
- A traced thread is sent even the signals that it ignores. So `epoll_wait` in another thread got `EINTR` for 23 of 200 children that ended. No tracer can prevent that.
- A mount that dies between its answer and its seek leaves the kernel's position.

It also did nothing for a ring, a program under a debugger, or a stacked file system. The cure for all is a kernel whose `WRITE` can be answered with an offset.
