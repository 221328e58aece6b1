# The mount's cost: what is left

A mount still spends 1,300 µs and 12 requests on an operation of the peak. [Its profile](../experiments/a-mounts-profile.md) is flat, and three cuts of its wake-ups gained nothing.
[The glances](../decisions/glances.md) were turned down. None of the following is built.

## Loans of names

The form with no known gap lends the kernel only the names of directories, and never attributes. So each step of a path still sends a `GETATTR`, by which the mount can hold a walk up.
An unsafe stand-in, which gives such names a timeout of 1 s, bounds the gain: **8.6 requests for 12.1, 12% less of the mounts' time, and half the p99 of a `stat`.** A hot write's p99 went from 340 to 241 ms at the median, within the noise.

The real thing pays more. A thread of the mount must take each loan itself, since a program that wakes late would start its timeout late. A recall must end the name, and hold the parent's `GETATTR` until it has.
A lent source also sends no `LOOKUP`, so `quirks/history.rs` would no longer see a rename by the order of requests.

## The peak on one machine

With 40 mounts [32 cores are full in every burst](../decisions/needless-questions.md#why-the-p99-is-still-fifty-times-the-floors). Until an operation costs under 2.1 ms in all, that run measures processor time and not round trips.
Fewer requests are the only large saving in sight for a mount, and so loans come first. To see the round trips, halve the rate, and use the trace that the entry keeps.

## Smaller things

- The first write to a new file that is open with `O_RDWR` needs a reference and a notice, which is 14 packets and more. No lease can cover that, since it guards against the mount's own write.
- The kernel also asks twice for a name that has gone, and both lookups go to a busy directory.
- A cached answer still takes the engine's mutex, allocates, and runs as a task. Its allocations and moves are 2% of the profile.
- A read still looks at `/proc` if it is short, or has 256 bytes under the kernel's default limit. So does an append.
- Every write that extends a file also raises the kernel's size, through two other threads. `note_written` begins that step as it waits for a cut the second time, before it has noted the writer. Leaving it out showed no gain, and was not tested for safety.
- The lookup of a cold file looks at its caller, only to learn whether the bytes should come along. That is two in five of the peak's looks. A thread's last few calls could tell instead, for about 3% of a mount's time.
- A `stat` through a busy directory asks that directory's home, and waits for its transactions.
- Nobody has measured whether a burst of walks delays a write or a notice.
- A pool with no standing thread leaves its job waiting if the machine has no thread to give, until its next job. No test does that.
