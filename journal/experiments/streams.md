# A stream and the small calls beside it

Why a stream delayed the small calls of its mount, and what left the mutex.

## The problem

A render node reads and writes frames while its programs go on looking for files. [Starting tasks outside the runtime's mutex](path-walk.md#beside-a-stream) had not been enough:
beside a stream on the same mount, a warm `stat` still had a p99 of 2 to 8 ms, against 0.4 ms alone. A `stat` is 13 requests, and each could meet one of four things.

1. The thread that reads the kernel's requests found the runtime's mutex free, and so encoded, encrypted and sent a large write itself.
2. Erasure coding ran under the client's own mutex, which every task needs.
3. So did the decoding of fetched fragments.
4. So did the reply to a large read, in which the kernel copies the data to the program.

## What changed

While a large write waits to be sent, the reader leaves every run of the machine to the network thread.
The engine puts a log entry in its outbox whole, and the entry is cut into fragments once the client's mutex is free. Fetched fragments are decoded between two holds of that mutex. Both still happen
inside `Machine::run` and `Machine::handle`, on the calling thread, so the simulator sees the same messages in the same order. A reply of 512 KiB or more goes to a replier.

`scripts/time-walk` gave these figures, on a machine that others were using, with the options in turn and four runs of each. The stream moves 1,020 KiB a call.

| A `stat` beside a writer | p99, ms | The stream, MB/s |
|---|---|---|
| Before | 2.1-3.0 | 272-360 |
| The network thread sends a large write | 1.6-2.3 | 248-320 |
| **And the entry is encoded outside the mutex** | 0.9-1.1 | 302-344 |

Four more runs of the last row's way of writing had a p99 of 1.0 to 1.8 ms.

| A `stat` beside a reader | p50, ms | p99, ms | The stream, MB/s |
|---|---|---|---|
| Before | 0.9-1.5 | 3.1-8.0 | 860-1,360 |
| A replier writes the large reply | 0.62-0.75 | 1.5-2.9 | 1,080-1,750 |
| **And fragments are decoded outside the mutex** | 0.41-0.46 | 0.8-1.2 | 1,310-1,820 |
| And the network thread also runs each large read | 0.41-0.42 | 0.7-1.1 | 1,430-1,830 |

The last row is within the noise, and is gone. So is leaving out the machine's run after an answer from the cache, which all rows but "Before" had. That changed neither a lone `stat`
nor the mounts' processor time under `peak` (166 ms for each mount either way). The switches are in the two commits "Try keeping a stream's encoding and large replies off the reader" and "Try decoding fetched fragments outside the client's mutex".

## What is left

All those figures are from a machine with cores to spare. With four runnable threads for each core, the p99 beside a writer was 2.5 to 6.4 ms, and beside a reader 5 to 12 ms, which is about as before. A thread that holds a mutex then loses its core.

The one reader still takes in a write of 1 MiB from the kernel and copies it. A write or a read that is not aligned is copied once more under the mutex. A small call that needs a server still
queues behind the stream's messages on the same connections.

## A wrong guess

We had tried the first and the fourth change before, [found no gain](path-walk.md#beside-a-stream), and blamed erasure coding alone. Each of the four holds a `stat` up by itself, so removing one or two hardly moves a p99.
