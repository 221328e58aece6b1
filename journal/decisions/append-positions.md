# The position after an append

Status: current.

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
| The same, with the caller stopped on its way out of the call | **Chosen** |

## The decision

Before it answers an append that has landed elsewhere, the mount attaches to the caller with `PTRACE_SEIZE` and `PTRACE_INTERRUPT`. The thread stores its position, and stops before
its next instruction. A thread of the mount then seeks through a copy of its descriptor, and detaches. The program gets no signal, and its parent sees no stop.

The seek is a `SEEK_DATA`, because the kernel asks the mount for its result while it holds the position's lock. A `SEEK_SET` could wait for that lock behind
another thread's append, and then take the position back.

## The cost

Appends of 16 bytes for 6 s, in a debug build, with the whole cluster on four busy cores.

| | Without the move | With it |
|---|---|---|
| Forty mounts, 2 ms apart, in one run | 1,084 a second, p99 60 ms, 6,498 of 6,507 positions wrong | 1,054 a second, p99 78 ms, none of 6,321 wrong |
| Two mounts, back to back, in two runs | 454 and 425 a second | 411 and 352 a second |

While the mount is attached, a debugger cannot attach, and an audit of `ptrace` shows the mount. The seek waits for any other write to the file on that machine.
An append that lands where the kernel expects pays nothing.

## What stays

A thread has only one tracer, a ring's call has no thread to stop, and a stacked file system has a position of its own. Those are `untraced-append-position`.
The cure for all is a kernel whose `WRITE` can be answered with an offset.
