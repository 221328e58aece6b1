# Tests that failed on a busy machine

## A slow disk passed for a stall

`a_notice_waits_for_no_call_that_has_the_inodes_lock` fails if five of 200 calls take 350 ms. It had failed twice on crowded machines.

**The wrong guess** was a lack of processors. It passed nine times at a load near 90, three of them on two cores, once beside 30 spinning loops. The slowest call of that run took under 150 ms.

**The likely cause** is the disk. With 50 ms added to each sync, 8 of its 11 pairs failed, since a contended truncation waits for about eight syncs in a row. The failed runs left no times of their disks.

**Fix.** Its cluster is on a tmpfs, with the same calls and limit. With the count of locked calls taken out of the mount, it still fails, for two pairs. We did not count the mount's expired waits instead, since that would miss a stall of any new kind.

**It has failed once more since,** for appends beside links, in a check that shared its machine with builds at a load of over 200. That run left no times, so the cause is not proven.
We looked for a timer. In 187 runs of that pair on three builds, at a load of 110 to 140, no single call took over 125 ms. But the test times a link, a rename and an unlink as one, and on a crowded machine those have reached 357 and 508 ms together. The test is unchanged.

## Flipped bits took five minutes

`no_flipped_bit_gives_a_wrong_or_missing_row` opens the index twice for each of its bytes, and each open syncs. It took 153 s beside builds, and timed out in `fsync` beside 21 clusters.
Its folder is now in memory, like those of the other tests of damage. It computes for 37 s.

## A mount did not stay caught

`a_mount_ends_even_if_its_fd_keeper_is_killed_with_it` failed once while it set itself up: the notifier that should have waited for a page had gone on.

**The cause is not known.** It passed 16 times on two crowded cores, and twice with a delay that should give the mount a read lease. No thread ends at that point, so the listing of `/proc` missed none.
But the set-up had three gaps. It did not wait for the servers to stop. A mount may answer from its cache for 2 s after they have. And any uninterruptible sleep passed for the wait.
All three are closed, and a failure now prints the thread's stack.

## A mount that did not start

`BlindMount::under` ignored that, so its tests failed later and obscurely, probably when the fanotify groups ran out. It now fails at once, with the mount's log.

## Not seen again

The tests behind [the staggered start](../healing/recovery-at-a-staggered-start.md), [the late notice](../mount/late-notice-hides-a-gap.md) and
[the slow search](../file-locks/slow-search-refuses-a-call.md) each passed three times on two cores beside twelve spinning loops, and in two whole runs. That does not prove their causes.

## The flipped bits timed out again

In memory, `no_flipped_bit_gives_a_wrong_or_missing_row` passed its 300 s once more, so syncs had not been the whole cause. Its stack showed it joining the index's deleter thread, which was ready and had no core.
It opens the index thousands of times, and each new thread waited behind servers that run at nice -20. At their priority its pass took 135 s. It now ends before any cluster starts.
