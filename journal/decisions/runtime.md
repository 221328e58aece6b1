# The runtime: one mutex, and whoever holds it sends

Status: current.

Sockets and threads.

## The problem

Clients and servers are state machines with no I/O. Something has to give them sockets, a clock and disk
threads, and it sits under every call. A small write sends six messages and gets six back.

What costs is waking threads, not moving bytes. With both ends on one core, a 2 KiB round trip between two
plain blocking sockets took 6 µs. Across two idle cores of the same virtual machine it took 56 to 62 µs.
So each hand-over between threads can cost as much as several round trips' worth of system calls, and the
design counts hand-overs first.

All figures here come from a 32-core virtual machine that other work was using, at load averages from 9
to 120. Trust the CPU times and the comparisons more than the wall times. `crates/cluster/examples/echo.rs`
repeats the socket figures.

## The design

One mutex guards the machine and all its connections. One thread waits in epoll. Any other thread that has
work for the machine takes the mutex, runs the machine, and writes to the sockets itself.

- The mount's thread reads a request from the kernel and sends the six messages. The network thread reads
  the replies and answers the kernel. The client has no hand-over.
- A server's network thread hands a log sync to a disk thread, and that thread sends the replies. This one
  hand-over stays, because the network thread must not block on a disk.

An async runtime with a task for each connection would put a channel between the machine and each socket.
[It was built and timed later](tokio.md).

Log syncs have their own pool of threads. With one shared pool, enough slow reads would fill it whatever its
limit, and a sync would wait behind them.

That is the first design, and still a client's. A server now has [a crew](crew.md).

## What it costs

CPU for one round trip, counting both ends, pinned to one core; the median of five runs.

| | 2 KiB, one at a time | 2 KiB, 32 at a time | 1 MiB each way |
|---|---|---|---|
| blocking sockets, no encoding | 6.2 µs | | |
| **the runtime** | **9.0 µs** | **1.7 µs** | **1.1 ms** |
| reading until the socket says `EAGAIN` | 9.6 µs | 1.7 µs | 1.1 ms |
| setting the timer after every run | 9.8 µs | 1.8 µs | 1.1 ms |

The two slower variants lose by about as much as the runs differed among themselves. I kept the faster ones
because they make fewer system calls at no cost in code: a short read shows that the socket is empty, and
the timer is only ever brought forward. The timer is a timerfd, so a caller moves it without waking the
network thread, and it is not rounded to milliseconds as epoll's timeout is.

Unpinned, 1 MiB messages ran at 1.5 to 1.8 GB/s each way at once on one connection, at a load average of 9,
and at 0.8 to 1.05 GB/s at a load average of 70.

In a real cluster, 500 lone 1,000-byte writes under `strace` showed, for each write: at the mount 6.2
sends, 6.0 receives and 3.9 epoll waits; at a server 2.0 of each.

## Wrong guesses

**That epoll's timeout would matter.** The thread waits with a two-second timeout so that it can end when the
runtime is dropped, and the kernel arms a timer for each such wait. Without it the round trip took 8.8 µs,
against 9.1 µs with it, which is inside the noise. The simpler code stayed.

**That mimalloc would be faster.** Six servers and three mounts, two runs of each; 200 MiB were written through
one mount and read through another, then 5,000 small writes were made.

| | glibc | mimalloc |
|---|---|---|
| idle mount, anonymous memory | 0.7 MB | 6.6 to 8.6 MB |
| writing mount: CPU | 0.33 to 0.37 s | 0.45 to 0.47 s |
| reading mount: CPU, then memory | 0.19 to 0.21 s, 25 to 29 MB | 0.33 to 0.37 s, 61 MB |
| all servers, large write and read: CPU | 1.3 to 1.4 s | 1.7 to 1.8 s |
| all servers, small writes: CPU | 6.9 to 7.0 s | 6.7 to 7.1 s |

It won nothing, so the program uses the system's allocator.

## Many mounts

`sixfold dev up --mounts 600` took 2.8 s, of which 2 s is the lease that a new server waits out, and
`dev down` took 0.3 s. An idle mount had 6.3 MB resident, 0.8 MB of it its own. Idle is not free, though: the
600 mounts together used 0.27 of a core, and the servers 0.34.

## Two bugs

A log macro does not evaluate its arguments when its level is off. I had put the wait for SIGTERM inside one,
so `sixfold bench`, which logs nothing, believed at once that it had been interrupted. The test that runs
`bench` found it.

A panic aborts the process, since a node that has lost a thread would only hang. My first hook did so on
every thread, which would have defeated the store: it catches the panic of a table too damaged to parse.
I found that by reading. Stores open on the main thread, which now unwinds as usual.

## A test that was wrong

The test that scribbles on a running server's table assumed that the server would soon read it. On two cores
it failed: the server never noticed. A table that small is wholly cached after the first sweep, so the server
was serving right answers from memory. In five of six trials by hand, the damage was found only at the
second or third checkpoint, when the table merged its files. The test now causes checkpoints until that
happens, and demands all that it did before. It also shows a limit: damage to a cached part of the table
goes unseen until a merge or a restart reads it.

A review found that change a little weaker. It wrote the same files again and again, so that ordinary writes could
refill the emptied server and hide a failure to heal. The later writes now go to other files, and both lots are checked.

## Not done

A message is copied once when it is encoded and once when it is decoded, and both happen under the mutex.
One node therefore moves at most what one core can copy.
