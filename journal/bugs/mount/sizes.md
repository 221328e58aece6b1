# Making the kernel show the true size

A newer kernel that hid a file's true size, and how it is made to show it.

## The problem

On Linux 7.3 the audit caught `stat` giving an old size, always while another thread on the same mount was in `ftruncate`.
The first fix (613b91c) made a `stat` wait for such a call. It passed a gentle test all but twice in 418,591 answers, and still
failed 2 of the audit's 96 runs. With twelve spinning processes on the 8 cores it failed **1,283 times in 89,550**, for the kernel
can begin a resize after we have answered and before the caller has woken. No wait of ours covers that.

## What the kernel does

We had guessed that it shows its own size during any resize. That was wrong, and the mistake hid the way out. A FUSE server of forty
lines, which holds one request back and answers a `stat` meanwhile, gave the rule. We have not read that kernel's source.

| The kernel has 100, and is in | We answer 50 | We answer 200 |
|---|---|---|
| `ftruncate` or `fallocate` to 500 | 50 | **100** |
| the same, to 100 or less | 50 | 200 |
| a write, a copy, `chmod` or `O_TRUNC` | 50 | 200 |
| any of these, on Linux 6.18 | 50 | 200 |

So while it extends a file, it shows the *smaller* of the two. It is enough that its own size is not too small.

## Options

| | |
|---|---|
| Wait longer | Leaves the gap above, and kept a `stat` waiting 4.5 s with two servers down. Removed. |
| The mount calls `stat` on itself first | It has no handle on the file, and the kernel drops an answer that races with any write. Not built. |
| Answer a `truncate` with a huge size | `lseek` and appends would see it. Not built. |
| Push no bytes into the page cache, at the new end | Tried: the size does not move. |
| Push the last byte | Tried: the size moves, even during the resize. But the byte has to be read first, and could overwrite a store to a mapped page. |
| **Offer the last byte from an unreadable address** | The kernel takes the size, and then fails to copy. Chosen. |

The last leans on the order of two steps in the kernel, which nothing guarantees. So a test that races a `stat` with a resize is in the
suite. It fails on 7.3 with the old code; on 6.18 it has nothing to catch, and the raising is off.

## Two more races

A `truncate` sets the kernel's size when its thread wakes, which could undo a raise. Our first try slept 50 ms after any `truncate`,
on the one raising thread, and a test with many of them got through 9 stats a second for each file. Now a `stat` waits only until `/proc`
shows that thread asleep again, or the file's next change arrives, or 0.1 s has passed. And if a `stat` has overtaken a `truncate` and found
more, the `truncate` looks again before it answers.

## Result

The same harsh test gave **0 old sizes in 159,376**, and none in 1,197,731 in a longer run. A `stat` of a file that has grown costs a hand-over to a thread and two more
system calls, and the mount keeps about 80 bytes for each file that the kernel remembers. Other stats cost a lookup in a map.

## A raise that came too late

A raise could come after a `truncate` that had made the file smaller, and the kernel then wrote a mapped last page back at the old size. With
raising forced on under Linux 6.18, and eight threads in `stat`, a write, a `truncate`, a store and `msync` left the file too long in 45 rounds of 783.
Without raising it was none of 809. A raise now goes no higher than any later `truncate`, and it was none of 4,827.

## That was not all

The audit's 96 runs no longer failed for this. But on many more machines the harsh test did, when both machines truncated as fast as they can.
We had called it fixed on the strength of one machine.

| Linux 7.3 | Old sizes |
|---|---|
| With the wait, before any raising (all the test's modes) | 1,066 in 91,212 |
| 1349b27, four machines | 24 in about 2 million |
| The same, but a thread has 3 s to wake instead of 0.1 | 25 in about 2 million |
| 78f35d8, six machines, of which one had 34 | 58 in 1,717,171 |
| The same, but a `truncate` whose answer waits for a raise is not taken to have woken | 52 in 5,505,642 |

So neither guess was the cause. Each patch had closed the one order of events that we had just seen.

## Turns

We started again from what must hold. The caller of `stat` wakes some time after our answer, and may be shown whatever smaller size the kernel
has *then*. So it is not enough to raise the size: **nothing may lower it again, but to a size that was looked at after that `stat` began.** Read
against that rule, the code had three holes.

- A `truncate` that had been overtaken looked again, but a second `stat` could overtake that look.
- With `O_TRUNC` the kernel sets the size to nothing, whatever we answer and however late.
- A slow lookup or `stat` could bring a size from before the file had shrunk and grown back.

| | |
|---|---|
| Look again until nobody has overtaken | With enough readers it never ends. Not built. |
| Hold every `stat` back for the whole of a `truncate` | That was the 4.5 s wait with two servers down. |
| Void the lowering answer | `lseek` would then miss that a file had shrunk. Not built. |
| **A readers' and writer's lock for each file, held only for looks** | Chosen. A `stat` shares it, and an answer that can lower the size has it alone, and looks again. |

`O_TRUNC` now comes as a `truncate` of its own, which costs one more request from the kernel and no round trip. Raises have a pool of threads, so
a page that is slow to read holds up only its own file. A setter counts as awake once `/proc` shows it asleep, but not on a lock, or back in its own code.

The harsh test got two new modes, and readers of low priority, which wake late. Three machines of 8 cores, Linux 7.3:

| Old sizes | 78f35d8 | With turns |
|---|---|---|
| Both truncate, to rising sizes | 3 of 316,907 | 0 of 2,313,648 |
| To sizes that go up and down, with `chmod` | 5 of 320,090 | 0 of 1,933,375 |
| The same, with `O_TRUNC` | **114** of 323,738 | 0 of 1,949,135 |
| `fallocate` | 0 of 167,275 | 0 of 1,726,498 |

The old code's faults were nearly all on one machine and none on another, so one machine proves little here. We did not log the events, and so cannot
say which hole caused which row. `a_stat_shows_no_replaced_size_while_two_mounts_truncate` failed with the old code in one run of six, and in none of six with the new.

**What failed.** The first lock was `async-lock`'s. When a writer came back at once, two waiting readers woke each other for ever, on the one thread that
could have run the writer, and two mounts of three hung. Tokio's lock is a plain queue.

**What is left.** The wait for a setter ends after 0.4 s. And a lookup takes no turn unless its size is below the kernel's, so on paper one that
is overtaken by a growth *and* a shrink can still get through. We have not seen either.
Both were [taken up later](../../decisions/stale-copies.md#the-two-gaps-in-turns).

## The same fault under notices

[Notices](../../decisions/notices.md) replaced the turns, and `a_stat_sees_another_mounts_growth_while_its_own_is_extending_the_file`
failed again.

**Cause.** The old lower bound on the kernel's size rose only with a raise. The new one also counts this machine's own change as soon as it
is answered, though the kernel takes that size only when the caller wakes. If another machine had finished a write up to the same end as a
`fallocate` here, neither its notice nor a `stat` saw any need for a raise, and the kernel showed its own, smaller size.

**Fix.** An extending `fallocate` raises the size before it is answered. Writes and copies do not, since by the first table they hide nothing
from `stat`. Raising in each `stat` that follows a local change would also work, but would slow a program that appends and then calls `fstat`.

Side by side on twelve busy cores, the test failed in 5 runs of 5 without the fix, with 4 to 97 old sizes, and in none of 11 with it.
