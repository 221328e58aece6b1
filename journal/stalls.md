# Stalls, and answers that came too early

## Answers show only what is synced

Grants and acknowledgements always waited for the disk. Answers to queries did not, and each time that this did harm we
added a special case. Inventories, digests and health had none, so `sixfold heal` and `fsck` could report success one sync
early.

**Refuse while anything is unsynced.** An inode that is written without a pause would never be shown. Not built.

**Keep a second, synced copy of each standing and digest.** The store would do all its bookkeeping twice. Not built.

**Work the answer out at once, and hold it back.** Chosen. It waits for what had been logged when it was worked out, and
for nothing later. To the asker that is only a slow network.

Health is not held back, because a server with a stuck disk is just the one that an operator wants to see. Instead it counts
an inode as behind, and a sweep as unfinished, until the work is synced.

## A repair waited for a lost server

Two of 100,000 seeds had a call of over a second. A server had restarted, a laggard was needed as the fifth, and the
laggard's first question went to all five peers and waited 2 s for the one that was starting. Holding answers back would
have made this worse, since a slow disk now means a slow answer.

**A timeout.** On slow disks no repair would finish. Not built.

**Go on at any four answers.** That is safe, but if the slowest peer has the fourth copy of a barrier, the laggard never
sees that the barrier is decided. Not chosen.

**Go on once four whole copies end at one stamp.** Chosen. It is not enough alone, for the four may be asked while a record
is on its way. So the healer also skips a peer whose session is down or opening, if it is the only one.

Seeds drift as the code changes, so `crates/server/tests` stages each case on one real server whose peers the test plays.
Six of those eight tests fail on the code from before. The other two fail if a partial copy may show that a barrier is
saved, or if any four answers will do.
