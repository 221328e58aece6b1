# Forecasting a hidden write

Status: superseded by [refusing such writes](refusing-rings.md).

## The problem

The kernel cuts a write after 256 pages of the caller's memory, and nothing marks the last piece. For `io_uring` the mount committed each piece by itself, and
[kept readers out](hiding-tears.md) in between. A killed mount left 8 of 24 files with a stripe of two writes, and 4 of 24 with one buffer of 1 MiB from `malloc`.

## What cannot work

We first meant to hold a piece's last bytes back until the next piece, or to commit them with a way back. Both are wrong even if the mount knows that more
will follow. `fuse_direct_io` returns the count so far when a later piece fails. So **once a piece is answered, the mount's death makes the call confirm it.**
Before it answers, the mount must therefore have the next bytes, or answer short, or refuse.

| Option | Verdict |
|---|---|
| Take `FUSE_ASYNC_DIO`, so that all pieces come at once | No kernel then moves a ring's position, which loses data with no fault |
| Answer every piece short that may be full | At the default limit that is every hidden write of 256 bytes or more, and those must be atomic |
| Read requests with `splice`, and count the pipe's buffers to see whether one is full | Not built. It takes a pipe of over 256 buffers, which only root gets, and our own reader of the device |
| Hold a page's lock, so that the call cannot return after its last piece | Not built. Only new kernels wait there, and an append has no page |
| Require a limit of 2304 | Right for every caller, with short answers for long pieces. Linux has the setting only from 6.13, and a container cannot set it |
| Read the rest from the ring's entry | **Chosen,** with the lease alone where that fails |

## The decision

1. **The call's length comes from `write_bytes` in the thread's `/proc`.** The kernel adds the whole length before the first piece. If nothing is left, the piece is surely the last.
   So an ordinary write through a ring now takes no lease, and its mount's death holds nobody up for 7 s. The mount probes for this at its start.
2. **Otherwise the mount looks for a write of exactly that length which contains the piece,** among the entries of the process's rings and in the thread's registers.
   The registers serve 32-bit programs and stacked file systems, with no table of their calls. It commits the piece with the rest of the call, or of the stripe.
3. **That is only a forecast.** A program may change an entry or a list as soon as it has submitted them. So readers stay out until the next piece has confirmed the bytes,
   or they have been corrected. Our first design matched by contents alone, and would have added a longer call's bytes to an append of exactly 256 buffers. The length rules that out.
4. **With no forecast, each piece is committed under the lease,** as before.

## Short answers, built and taken out

For a while a piece of over 1020 KiB with no forecast was answered short, at a stripe's edge. That ended its tears: none in 16 files, against 11. But a model that tried to break it got short counts
from plain programs with no fault: one whose buffer held a live counter, and one whose ring also wrote to a local disk. The second had other appends inside 39 of 40 records. A program that ignores the count
loses the rest, which is worse than a tear at a crash.

## A second search for a way without forecasts

None of these was built.

| Option | Why not |
|---|---|
| Count a request's pages with `splice`, answer a full one short at a stripe's edge, and refuse it if it has no edge | This is exact, and would delete the forecasts and the covers. But at a limit of 256, each ring's write of 1 MiB from `malloc` would end short, a list of 512 small buffers would always fail, and a loop device takes a short answer for a full one |
| Do so only where the forecast fails | Without the count of pages, that takes in small writes of any ring that also writes to a local disk |
| Hold the last stripe back, and let the fd keeper finish it after the mount's death | The keeper has no client. And only the last piece may not be held back, which nothing marks |
| Read the call's buffers in the kernel, with BPF | Exact, but it hooks every FUSE write on the machine, and needs the kernel's own layouts |

## The cost

Each hidden write of 256 bytes or more reads two files of `/proc`. One in several pieces also reads the process's `maps` and rings for each piece, and the piece once more.
In one run each on a loaded machine, a ring's append of 4 MiB took 41 ms in a debug build, and 38 ms in release 0.2.0.

## What stays

A crash tears a stripe between a wrong forecast and its correction, or if there is no forecast. That is `torn-unforecast-write`. With the limit at 2304 it takes a write of over 1 MiB.
It includes a ring's `O_DIRECT` write that starts at the end of its thread's plain `write` of exactly a piece's length, and a joined asynchronous list of over 1 MiB.
