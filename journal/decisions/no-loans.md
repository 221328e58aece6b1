# The kernel remembers no directories

Status: current.

Two ways in which that gap was wider than we had said, and why the kernel now remembers nothing.

## The problem

[Loans](loans.md) let the kernel keep a busy directory's name and attributes for 0.3 s, while the client kept a lock that vouched for
them. Outside testing showed two ways in which a program was led through a directory that had been replaced.

**A moved directory had two nodes, and names were lent under both.** Machine A held `p` open, B renamed it to `q`, and A used
both routes. A's own rename of `q/current` needs no recall, because the kernel updates its own entry. But it updates only the entry under
the node that the rename went through. The other route gave the old directory until its timeout ran out.

**A timeout starts when the caller wakes.** `fuse_change_entry_timeout` runs in the caller's thread, and adds the timeout to the
time *then*. A thread of low priority on a busy machine wakes long after our answer, when the lock may have gone, and makes the old name
good for another 0.3 s, for every program on the machine. We had written this down as a gap of microseconds after a pause. On a render
node, a niced job on full processors is the normal state.

Reading the code had found a third: a client that asked to upgrade its lock let go of one that backed a loan.

## Options

| | |
|---|---|
| Lend nothing under an alias | Mends the first only. Not built. |
| A longer margin | A niced thread can wait for seconds. Not built. |
| Invalidate the name when the lock goes | The right design, but the invalidation needs the kernel's lock on the directory, and must also cover an answer that has not been applied yet. That is a design of its own, for read leases. Not built. |
| **Timeouts of zero** | Chosen. It removes three modules, and a move of a busy directory no longer waits 0.4 s. |

## Result

| Test in `posix::moves` | At 44b5a01 | Now |
|---|---|---|
| `a_moved_directory_shows_the_same_names_through_a_descriptor_and_through_its_path` | Failed in both runs | Passes |
| `a_thread_that_wakes_late_brings_no_replaced_directory_back` | The old directory in 11 of 48 rounds, over four runs | Passes, with 24 rounds a run |

The second test was hard to make fail. Our first version looked at the name again and again after the swap, and caught 3 rounds of 12: each
of its own lookups removed the old entry before the late thread could renew it. It now frees the processor and looks once.

Each step of a path costs two requests again. We did not time that. When loans came in, together with one other change, they took the p99 of
`manifest` from 11 to 7 ms, so expect to lose up to that much until there are leases. A doubted connection still gets 0.4 s to come back, since a new
session costs the client its grants. One that has broken is now dialled again after 0.2 s, and not 0.4 s.

## Why the checks missed it

The simulator and the models have no kernel in them, so a loan's borrower existed only in the tests with real mounts. Those ran
their callers at normal priority, and none held a directory open while another mount moved it. A loan also began only after a second of steady use,
and most tests are done with a directory sooner, so they ran with no loans at all. And we had seen the late wake-up, judged it rare without measuring it,
and wrote it down where we should have tested it.
