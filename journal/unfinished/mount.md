# The mount's cost: what is left

[Three small changes](../decisions/glances.md) have landed, and the glances were turned down. None of the following is built.

## Loans of names

The form with no known gap lends the kernel only the names of directories, and never attributes. So each step of a path still sends a `GETATTR`, by which the mount can hold a walk up.
An unsafe stand-in, which gives such names a timeout of 1 s, bounds the gain: **8.6 requests for 12.1, 12% less of the mounts' time, and half the p99 of a `stat`.** A hot write's p99 went from 340 to 241 ms at the median, within the noise.

The real thing pays more. A thread of the mount must take each loan itself, since a program that wakes late would start its timeout late. A recall must end the name, and hold the parent's `GETATTR` until it has.
A lent source also sends no `LOOKUP`, so `quirks/history.rs` would no longer see a rename by the order of requests. A glance could show it.

## No request for a rename's target

The mount could answer `ENOENT` without asking, and let the leader find the victim. By reading, that is exact only if all these hold:

- The glance shows `fuse_lookup` and not a revalidation. The kernel then has no such name to drop, and no mount on it.
- The source is no directory, and the call is no exchange.
- The directory is not sticky. Otherwise the kernel's check would be taken to vouch for a victim that it never saw.

It gains nothing while the mount's own transaction needs that lookup's result.

## Smaller things

- A cached answer still takes the engine's mutex, allocates, and runs as a task. The reader's own code was a fifth of the profile.
- A read still glances at `/proc` if it is short, or has 256 bytes under the kernel's default limit. So does an append.
- Every write that extends a file also raises the kernel's size, through two other threads. `note_written` begins that step as it waits for a cut the second time, before it has noted the writer. Leaving it out showed no gain, and was not tested for safety.
- Nobody has measured whether a burst of walks delays a write or a notice.
- A pool with no standing thread leaves its job waiting if the machine has no thread to give, until its next job. No test does that.
