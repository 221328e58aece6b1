# Encryption: rustls for the records, and handshakes on other threads

Status: current.

Keeping strangers out, and changing a volume while it runs.

## The problem

Every connection is to be authenticated and encrypted, and every published figure is to be taken with that on.
A server has one loop under one mutex, so whatever TLS costs there, all its clients wait for. And when a server
restarts, all 600 of them call at once.

All figures are from a 32-core virtual machine with AVX-512 that other work was using, at load averages of 40
to 105. CPU times mean something; wall times hardly do.

## Which provider

AES-128-GCM, sealing in place; the best of 20 rounds.

| | 100 bytes | 16 KiB |
|---|---|---|
| ring 0.17 | 118 ns | 9.2 GB/s |
| **aws-lc-rs 1.20** | **99 ns** | **14.0 GB/s** |

I expected aws-lc-rs to need CMake, which would have ruled it out. It built with only gcc, on a machine that has
no CMake, clang or nasm. It does lengthen a first build: the crate for this comparison took 110 s of CPU.

It had one surprise. `sixfold volume create` took 33 to 66 ms of CPU for ten keys, because the library first
gathers entropy from timing jitter. Every mount would pay that at its start. With that switched off in
`.cargo/config.toml`, the command takes 8 ms.

## Where handshakes run

A server answers callers on a thread of its own, the door, and takes the mutex only to hand over a finished
channel. I killed and restarted a server under 600 mounts. Its door spent 205 ms of CPU on the 600 handshakes,
about 0.34 ms each, and the loop 72 ms in all by then. On the loop, those 205 ms would have come close to the
250 ms after which clients stop counting on a server. One client wrote throughout, 6,027 times, and its slowest
write took 21 ms.

A pool of blocking threads would have been less code than the door's own epoll loop, but a few silent strangers
would fill any pool. The calling side does use a blocking thread for each call: it chooses whom it calls, and
host names needed such a thread anyway. The same blocking function serves the commands that only fetch or
publish a description.

The version is stated in the clear before TLS begins. Inside ALPN it would have been authenticated, but a
mismatch would have been an alert that names neither version.

## What a message costs

`crates/cluster/examples/echo.rs`, pinned to one core: CPU for a round trip, counting both ends, so two encryptions
and two decryptions. The median of three runs, with their range.

| | 2 KiB, one at a time | 2 KiB, 32 at a time | 1 MiB each way |
|---|---|---|---|
| insecure | 11.2 µs (9.6 to 15.4) | 2.2 µs (2.1 to 2.2) | 1.1 ms |
| TLS | 14.1 µs (12.9 to 20.3) | 3.6 µs (3.6 to 3.7) | 1.9 ms (1.8 to 2.0) |

All that a batch has for one peer is encrypted together and leaves in one write. rustls would read a socket 4 KiB
at a time, so the node reads up to 128 KiB into one buffer that all its connections share, and feeds rustls from
there. The insecure path goes through the same buffer, and still does the handshake, so the two rows differ only
in the records.

My wrong guess was that the cipher would be the cost. In a profile of the 1 MiB case, AES is 19% and `memmove` is
34%. Some of those copies are the encoder's; rustls adds one on the way out and two on the way in, and shrinks
and regrows its buffer for each record.

Two ways to win that back are untried. rustls's unbuffered interface saves one of the three copies, at the price of
a buffer for partial records and a second state machine. Taking the keys out of rustls and sealing in place
would save all three, but would make the record layer ours to get right.

`sixfold bench WORKLOAD --insecure` gives the cost for a whole workload.
