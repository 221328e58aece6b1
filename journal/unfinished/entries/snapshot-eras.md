# A snapshot is the end of an era

Status: not landed.

## The problem

One `rm -rf` on any of 600 machines was final. A snapshot must be one instant across sets, take under a second at any size with a server down, and cost a write nothing.
But a volume has no leader and no clock, and any mount may be leading any inode's log while it is paused or cut off. The design has the rules.

## The options

| Option | Outcome |
|---|---|
| Recall every lock, and stop the world | Not built. A dead holder costs two seconds, and the time grows with the number of locks |
| A time in each entry | Not built. Wall clocks may say anything |
| A number that follows causes, as in Chandy and Lamport | Not built. A scheduler that starts one job after another is a cause that we cannot see |
| Each server notes its own place in its log | Not built. Six places are not one version, and four fragments of one version are needed |
| **An era in each entry, and a barrier on the servers** | Chosen. The servers refuse the old era before any accepts the new, so it does not matter what a leader has heard |

The first plan had two rounds, close and open, and leaders that paused in between. We added a round before them, which announces the era. Leaders
turn to it at once, and its entries wait in the buffer that servers already have for entries that come early. So a leader has no new state and no timer, and
most old entries have drained before the close. Without that, every inode with an entry in flight would need a recovery at each snapshot.

Whoever takes the snapshot makes the cut, and the era comes from the servers. A catalog that hands out eras would be one more write, and two takers need no lock: if both end the same era, the catalog lists one and the other tries again.

## Reading without a leader

The plan read a snapshot through the inode's leader. That takes its lock from a writer, needs a second cache in every leader, and must not overtake entries in flight.
Asking four servers needs none of this, and the hot path has no code for it. The price is that a file whose leader died with an entry in flight can be read only once garbage collection has recovered it.

The catalog is not cached by mounts. A name can be given to another snapshot, and a lease on the counter would be a new kind. So each path through `.snapshots/NAME` costs one round trip.

## Names

A transaction is several entries, and the cut can fall between any two. Waiting for transactions to end would wait for mounts. So a snapshot has the intents, and its reader asks their deciders in the same
snapshot. This needs one rule of the design for names: an outcome follows from the deciders' committed states at any one instant.

## What is left

- A server that is cut off from all its peers cannot hear of an era that it has missed, and takes no writes until it does.
- A hostile mount can drop or hide an entry of an ended era that was never committed and that no recovery has settled. No reader has seen such a version, since it would have waited.
- `diff` walks both trees. The index has the versions by the era that ended them, so it could list only those. It would then need each inode's paths in a snapshot, and a rule for intents.
- `fsck --snapshot` walks from the top, so it finds no orphan in a snapshot.
