# Retries that cannot succeed

Recoveries and repairs that cannot succeed until a server returns.

## The problem

When two servers lose data while a third is behind, the latest writes are on three servers. No recovery or repair of those inodes can succeed until a right folder returns. The servers tried all the same: each repair ten times
a second, and each recovery four times or more on every server, with a synced promise on four disks each time. [Two seeds](../checks/bugs-found.md#runs-that-outlasted-the-simulators-limit-on-steps) ran out of steps that way.

## What we tried

| | Steps in seed 20663 | In seed 43730 |
|---|---|---|
| Before | over 20 million | over 20 million |
| Recoveries that cannot decide, repairs and anti-entropy passes rest for a sixteenth of the time that they have failed | 11.7 million | 12.1 million |
| Garbage collection also begins no write in a read-only set | 5.8 million | 6.4 million |
| The rest is an eighth, and a recovery counts only its earlier rests | **5.6 million** | **6.0 million** |

An idle set would take about 2.7 million for the same 1,500 s. The rest is 4 s at most. A leader ends it as soon as other servers answer, and a client that needs a repair ends the repair's.

We did not raise the pause after every kind of failed attempt. One reader of a damaged stripe would then hold up all readers of that file at its home.

## Wrong guesses

- We took the recoveries for garbage collection's own. Most were run on behalf of its writes, such as deleting an orphan, which could not have committed anyway.
- The rest first grew with the time since the first failure, and began again after a gap of 7 s. But the servers take turns at an inode, so each kept beginning again. And two
  brief failures a few seconds apart would have given a long rest.
- The test took its last append for unreadable, and swapped the folders before the servers had heard of the commit. But three servers can recover a small entry that is still prepared, so in 12 runs of 200
  the read rightly succeeded. One test now waits until the entry has been applied, and another lets that read succeed.
- Without the wait, 7 runs of 200 took over twice the steps of an idle set, and the worst 3.3 times. We blamed recovery entries that only four servers can take. The traces of three showed leaders with caches of 16 KiB
  that forgot the inode between two calls, and its rest with it. A leader now keeps the rests of up to 1,024 forgotten inodes.

## What is left

Each stuck inode still costs a few questions every 4 s, from its repair and again from the anti-entropy pass, and more from garbage collection while it has prepared entries. Without the wait, 4 runs of 200 therefore
take 2.01 to 2.07 times the steps of an idle set, and so would fail the test's limit of two. The test's own ten seeds are not among those.

Later one of the ten did, with 2.09 times. A pass that has long failed now rests up to 10 s, as a sound one does, and not 4. That gave 6,214 steps a second for 6,487, against a limit of 6,220, so the next change of timing may fail it again.
It costs a set that has been stuck for over half a minute up to 6 s more before one returning folder is compared. Garbage collection's questions are the next to cut.
