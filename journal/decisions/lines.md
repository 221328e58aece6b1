# A popular name's line repairs itself

Status: current. Attempts now [take their places as they begin](hops-of-a-publish.md#the-victims-vote).

This replaces the line of [errands](errands.md), and its choice of which changes are errands. [The design](../../docs/design/transactions.md#a-popular-name) has the rules.

## The problem

On 42 machines [the popular names took 41 replaces a second](../experiments/first-gains-at-full-size.md) while 600 mounts waited, and never recovered. That is one attempt at a time on each of six names.
We did not get so deep a collapse on one machine, so this account of it comes from reading the code.

1. Any failure voided the whole line. Its calls dropped their intents and began again, and after twelve such falls, which they reached together, each wanted the name to itself.
2. An errand that ran out of time was handed back, and its mount then drove it. That voided the line if it won, and after four turns it held the name across its own round trips.
3. So a slow line made more mounts drive, which made the line slower.

Short of that, a line cost a sync more than it had to, and 128 places bounded its rate. Every mount's first try was its own, and a lookup of the name waited for a commit.

## The options

| Option | For | Against |
|---|---|---|
| The anchor replaces whatever it finds, and the victim follows | No line at all, and any driver will do | A `stat` could show a link that a lookup had shown to be gone, and so could a snapshot. To hide that takes chains of stored intents |
| A moved file stands ready to lose its link, and asks its directory | One entry fewer for each file | A new kind of intent for reads, snapshots, `fsck` and mends |
| Places in the order of arrival, before the source has voted | Two syncs | The model's deadlock, and one slow source holds everybody up |
| Keep the intents after a failure, but queue again at the back | The smallest change | The model's livelock stays, and with it the common fall into holds |
| **A place is kept, and only its victim changes** | Safety rests on nothing new. A failure costs the line one sync | A wrong guess costs a file two entries |

We built the last. An attempt also guesses that it will follow the one that began before it, which saves a sync. We thought that it nearly always would, since both send their votes down the same connections.
But with mounts at uneven distances, and on a starved machine, two guesses in three were wrong, and a publish took 6.5 entries where it had taken 5.7. So a line guesses only while its last place came in order.

Two hazards showed while we designed it.

- **A vote that waits at the anchor for an intent on its own source** makes those behind it fail for ever, or deadlocks if they wait for it. It is passed over. The model catches the lack of that rule.
- **The first place is the oldest.** If it may vote again until its deadline, each first place in turn holds the line up and then expires, and none commits. So an errand starts no vote in the last quarter of its time.

## Which changes are errands

We first had a home tell its callers that a directory was crowded, so that all its changes became errands, as the plan wanted. We dropped that before it ran.
On separate machines a round that needs five servers took 15 to 20 ms, and a plain round trip 5. An errand's create or unlink is one such round more than its mount's, and its rename is none fewer.
So only a contended **name** is worth an errand. The lookup before a change already tells: a home leases no name that another client has changed in the last second. That needs no message.
A home that has just got its lock back leases nothing at all, and at first that made every change an errand too. So the mount must have a lease on the directory's permissions.

An eager client has no leases to go by. Twenty of them each queued for two directories' locks to make a try that was sure to lose, and errands had become so quick that up to 99 passed one, where a test allows 80.
Now one that loses a directory's lock after a mere lookup turns to the home, and one that has met a crowd at its source sends an errand at once. The first rule alone gave 96 and 66 in two builds, and both gave 58 to 75 on four seeds.

Forty mounts 2 ms apart took turns under one lock file in the simulator, four seeds each. So a removal is first tried by its mount.

| Errands for | All done after, s | Without the kernel's lookups or any work |
|---|---|---|
| Calls that have lost a race | 1.56 to 1.67 | 0.51 |
| **Also creates of a contended name** | 1.28 to 1.33 | 0.51 |
| Also its unlinks | 1.27 to 1.35 | 0.75 |
| Every change | 1.24 to 1.36 | 0.75 |

The price is that a mount's intent on a name of its own stands for its round trip, also in a shared directory. Only a listing or a `stat` of the directory waits for that.

## Lookups

A lookup waited while any entry in flight changed its name, which under a popular name is always. It now passes them like a read of a hot file, by the old value that the leader keeps.
In a virtual machine a home's own reads each wait for a pong, in case its clock has stood still. An errand made two or three, on which no answer rests. Those now skip the check.

## Figures

These are from the simulator, one seed each, whose servers take no time over a message. `farm/errands.rs` has the loads, though its far ones now have half as many mounts for their 600 programs.

| One name | Before | The line and the choice of errands | With lookups that pass |
|---|---|---|---|
| 40 mounts, 2 ms apart: publishes a second | 1,112 | 1,036 | 1,132 |
| The slowest lookup meanwhile, ms | 5.6 | 5.6 | 2.5 |
| 600 programs, 2 ms apart | 4,960 | 8,944 | |
| 600 programs, 10 to 50 ms away | 551 | 750 | |
| The same, with the drafts on another set | 417 | 713 | |
| The same, and a home that runs a quarter of the time | 347 | 619 | |

The far loads are bound by a directory's room for 256 attempts, each of which takes a third of a second there. None of their attempts was repeated, also after a home had stood still for 2 s.

With the other changes of the same release, the 40 mounts make 1,408 a second. A publish across sets, with its lookups, its write and its victim's deletion, is then 14.4 round trips, 11.1 entries and 284 messages.

On real processes we could measure only while the machine was heavily overloaded, so we give no times.

## Not reached

- **`crates/fs` has grown,** by about 200 lines. Holds and rehearsals are still needed for sources, exchanges and refusals.

- **A read of such a name is not one round trip.** Its file lives with the drafts, at another home.
- **The lookup of a rename's target stays.** To answer it without asking would be a new trick on the kernel.
