# A fault failed beside a truncation and an append

**Found by** `so_is_every_history_of_mapped_stores_copies_and_asynchronous_calls`, once in about 1,400 trials on crowded cores. An independent check traced it, and built a load that shows it in seconds.

**How it showed.** A store at byte 0 of a file that is never empty got `EFAULT`, after every call on the file had stalled for 0.8 s. A plain store would get `SIGBUS`.

## The cause

The file grew while a kernel's cut waited for a page-in. That page-in then had bytes which the cut would zero, so the mount failed it. Linux lets a fault take the page's lock again
ahead of the cut, so its other tries failed too. There were four ways to that:

| Way | Cure |
|---|---|
| A cut outside a turn took the exclusive lease, which keeps out only other machines. This machine's next append committed meanwhile | Such a cut also keeps this machine's writes, copies and allocations waiting. Their answers waited for it already |
| A file that was mapped through `O_RDONLY` took no lease | It takes the exclusive one, once it has had a page-in |
| A file's first fault came during the cut, or the credential could take no exclusive lease | The mount first reads the last page under a shared lease, and answers the page-in from that. A notice waits for such a cut with no timer |
| A turn ends without the cut of a file that nobody reads. The file was then opened, and faulted | The first `open` to read waits for the cut |

So there is one rule now: **a cut that could meet a page-in begins only in a turn, or under a page lease.** [The decision](../../decisions/cuts-under-the-lease.md) has the options.

A page that was kept for a cut could also be served after a gap, when it might be old. It is now served only while its reference is sure. That was found by reading.

A trace of the real load then showed a fifth way. A misplaced append was to take its kernel's size past the file's, and its caller had yet to wake. A notice of a size in between counted on that, and raised nothing.
So `sendfile` there could end early. And the next cut seemed to fall at the old size, which failed a page-in. Such a notice now raises the size itself: `a_notice_does_not_count_on_a_misplaced_append_to_raise_the_size`.

## The tests

The three in `crates/fuse/src/tests/cuts.rs` stage it between simulated kernels whose threads are slow to cut. Each fails without the fix. Earlier simulated tests had passed,
because their page lock is fair: the cut got it after the first failure, and the second try succeeded. These demand that no try fails.

## What it costs

A cut outside a turn takes two commits on a machine that maps or sends the file through `O_RDONLY`, and one read on any other that has it open to read. `FIONREAD` keeps the old size for that long,
within `cut-without-a-hold`. Each write takes one more uncontended lock. Both are reasoned, and not measured.
