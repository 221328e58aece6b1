# A cheaper rename

Status: current.

What one rename costs, and how two directories decide it in one round trip.

## The problem

`rename` made about 4,000 a second against a target of 5,000, at over 4 ms of processor time each, and in `peak` the renamers
fell behind. We first counted what one costs. These are the counters of 40 mounts and 12 servers on one machine at 7f46473, divided
by the renames. The workload's other calls are in them, and add about a tenth.

| For each rename | |
|---|---|
| FUSE requests | 8.8: 4.4 stats that permits answer, 2.7 lookups and the rename |
| Relays | 8.6: two lookups, the file's stat, an intent, the commit, the file's ctime, a resolve and a forget |
| Locks taken | 0.2 |
| Records | 3.0, and so 18 acceptances |
| Syncs | 3.7 |
| Threads woken | 22 in the mounts, 38 in the servers |
| Processor time | 1.1 ms in the mounts, 2.5 in the servers |

Of the 6.5 ms that it spent in the mount, the lookups took 1.4 and the rename itself 4.3: an intent and then a commit, each with a
sync. Waking threads and switching between them was 37% of the profile. Nothing of our own was over 1%.

**A wrong guess:** that the file's lock was taken on six servers as it passed through. Its combiner keeps that.

## What each idea could give at most

We left steps out without caring for safety, to see which were worth building. Three runs of 5 s each, on a quiet 32-core virtual machine.

| | Renames a second | Processor ms an operation |
|---|---|---|
| As it was | 4,077-4,200 | 4.6-4.7 |
| No forget | 4,144-4,328 | 4.4-4.6 |
| That, and both directories at once | 4,959-5,147 | 4.1-4.2 |
| Those, and no ctime | 5,408-5,506 | 3.5 |
| Both at once, and one wave for each record instead of three | 4,651-4,909 | 3.9 |
| Both at once, and one combiner for the whole of each set | 4,519-4,721 | 3.0-3.1 |

## Chosen: votes and pegs

Both directories get their intents at once, and the rename has committed when both are saved. [The design](../../docs/design/transactions.md)
has the rules. The price is that *each* directory must remember its vote until the other has resolved, which in the old way would be two
forgets instead of one. Where to keep that memory was the real decision.

| | |
|---|---|
| In the head, with forgets that wait for a packet to ride on | Every record carries the head, and a thousand slow clients would leave hundreds of commits in it. Not built. |
| In the client's receipt | It is written anyway. But a rename in doubt would have to hold back all of that client's confirmations. Not built. |
| An item for each transaction, removed by the client's next | A new key and a tombstone for the table at every rename. Not built. |
| **A few items for each client, overwritten** | No message, no read and no new key. Chosen. |

A peg that its client never uses again stays until the directory prunes its receipts or is deleted. It then becomes an ordinary commit,
so that the servers' old chore decides when it is safe to drop. That chore locks the other directory. For the same reason creates and unlinks do
not vote: every deleted file would cost a lock on its parent.

Two smaller things went with it.

- **Both names are now hidden until their resolves arrive,** where the decider's used to be visible at once. So a resolve no longer waits
  for a wave, and a lookup does not wait for a record that only writes a resolve down.
- **A lookup of a name that this client has just given to a file** asks for the file's attributes beside the directory's answer, not after it.

On a shared machine, one run each, votes alone made 4,900 a second, and 6,600 with these. That machine was too noisy to trust the size of the gap.

## What lost, or was left

- **One combiner for a set** saved a quarter of the processor time, because its waves are full. But it made fewer renames, and in `peak` it would put
  them all in front of that server's hot files. Relaying the whole transaction needs the same, and cannot work between sets.
- **The ctime** is the largest thing left, at 13%. If it rode in the name, `fstat` and other links would not see it. If it were saved later, a crash
  would lose it. A promise to write it on release would help only a file that one client moves again and again, which is this benchmark and little else.
- **Setting the ctime under a lock that the mover has already** made no difference that we could see: 8.35 relays against 8.63, and no more renames.

## Results

48b9bfe against this change, three runs each in turn, on the same kind of machine.

| | Before | After |
|---|---|---|
| `rename`, a second | 4,355; 4,232; 3,801 | 5,254; 5,179; 5,078 |
| its p99, ms | 19.8; 18.7; 19.5 | 15.5; 17.0; 16.0 |
| its processor ms an operation | 4.5; 4.5; 4.8 | 4.0; 4.1; 4.1 |
| `rename` with one client, p50 ms | 1.95; 2.07; 2.20 | 1.28; 1.40; 1.43 |
| `peak` with 120 clients, from cold: rename p50 ms | 14.9; 14.7; 19.9 | 10.3; 10.9; 10.4 |
| the same: hot write p99 ms | 241; 367; 241 | 329; 344; 331 |
| `manifest`, writes a second | 14,099; 14,893; 13,201 | 14,570; 13,534; 13,590 |
| `lone`, p50 ms | 0.80; 0.88; 0.93 | 0.88; 0.92; 0.89 |
| `smallfiles`, ms to unpack | 822; 898; 830 | 835; 906; 919 |

A rename is still eight relays. It waits for three of them in turn, or four without a guess, where it waited for five. The stretch target of 25,000 would need
1.3 ms an operation on this machine, and the mounts alone take 1.05.

## How it is checked

The model of names has votes, and two more flaws that it must catch. It holds for two clients with crashes (2,563,506 states), and for three that move
directories (29,693,955). It leaves out deleting a directory that has pegs, which a test in `round_trips` stages. The simulator caught four planted bugs, each within
500 seeds: a vote that ignores the fence, an empty peg, one vote taken for a commit, and a peg used again too soon. It did not catch a directory deleted
with its pegs, in 5,000. Neither did the staged test at first, for the removal's own commit kept the directory alive; now it waits for that.

No seed runs long enough to prune a peg, so another staged test lets two minutes pass. With real time, twelve mounts ran `rename` for 175 s and removed their directories: every answer was right, no call
took over 0.1 s after the first two minutes, and `fsck` found the volume clean. We did not count how many pegs that pruned.

The simulator lets a dead client's call land late only if the update that decides it was on its way to a combiner. A vote now counts as such an update.
