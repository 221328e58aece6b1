# No test ran what the packages ship, and the histories timed no call

**Found by** a model that read the tests for gaps and excuses.

## What was wrong

- Every test ran a debug build under the kernel's defaults. The packages ship a release build, and set `fs.fuse.max_pages_limit` to 2304. That moves the point at which the kernel cuts a call from 1 MiB to 9 MiB, and no test wrote so much.
- The random histories ended a hang after 90 s, and accepted any shorter wait.
- They repeated every asynchronous write after `EINTR`, unrecorded, although only a ring's is [known to get it](../../../docs/known-issues.md#false-errors).

## The changes

`scripts/check-shipped` is a pass of its own, since the settings bind the whole machine. It takes about six minutes of CI, half of them for the build. `a_write_beyond_the_largest_request_tears_no_stripe` covers the new cut.
The pass found no bug in the product.

A write through `libaio` is no longer repeated. Each call but a wait for a file lock now has a limit, which counts from the end of any pause of its own process or mount.

Our first limit was 10 s for all. In 200 s at a load of 190, the slowest call took 7.2 s, behind a paused machine's mapping. Then a `sendfile` took 10.15 s to fail, on a mount that had lost a lock: a page-in waits 5 s for the holder to let go,
and the kernel asks twice. The 10 s are promised to the *other* machines, so such a mount has the 20 s in which an operation must fail.

## What is still excused

| Excuse in the histories | Why it stays |
|---|---|
| An `fstat` before each asynchronous read | `append-seen-then-missed` |
| A ring's write is repeated | `hidden-calls-refused` |
| `EINTR` for `sendfile` or a copy, beside a truncation elsewhere and a change here | The code can still give it, though [no test has shown that](../mount/racing-truncations.md) |
| `EIO` for a bystander of a lost lock | [That is promised](../../decisions/lost-lock-is-a-crash.md) |

The limits are the brief's 10 s, and not its 1 s, since up to 48 trials share the cores. The tests in `cluster/faults` time the 1 s.
