# Taking over from a dead holder

Status: current.

What a new holder does with a dead one's records, and why seals became barriers.

## The problem

A holder can die between any two of its six sends. The next one must keep every record that was acknowledged, may keep
or drop the rest, and must never change its mind after a reader has looked. It may have only four servers to ask, and
one of those may have an old disk and not know it.

## Options

**Keep what is on four, drop the rest.** This loses data: a record on five is on three of the five that answer, if one
holder is down and one has lost its disk.

**Counting, with barriers and seals.** The plan that we started from. With five servers, count holders and write a
barrier. With four, read only if all agree, and first write a seal that pins what was read. It had passed a model
check. We did not build it, for two reasons found on paper. It has two mechanisms that must each judge the other. And
four servers that *disagree* can serve nothing, which is the usual state once a server is the holder of a hot file and
is one of the two that died.

**One round of Paxos about the unsaved tail.** Chosen. A barrier carries whole data, so one copy is enough to adopt it,
and on four servers it is final. That makes the seal a barrier that happened to reach only four. Ordinary records need
no ballots: the grant that each names is the fence, and five equal grants prove the last one saved.

Two smaller choices came with it:

- **Keep at three.** A reader who saw four servers without a record leaves it on two at most. So a record on three has
  never been shown absent, and one on two is never kept.
- **Spare cells.** Three holders have only three cells. Sending whole data to all six would cost four times the log.
  Sending the bytes that were written would need the old stripe to decode them. Sending each server its neighbour's cell
  too costs twice the log and needs nothing else. Bulk records carry no spare.

## Wrong guesses

The rules were reasoned for a quarter of an hour, and felt airtight. The [model check](../experiments/model-check.md) broke them three
times, and the [simulator](../bugs/checks/bugs-found.md) found more in repair.

- **"A barrier replaces the tail."** It must shelve it. Late news can reveal that a replaced record was saved, and its
  cells are then on too few servers. No disk has to be lost for that.
- **"Young grants are safe if a writer has three old ones."** Not if a reader's four grants never stood together. The
  fix on offer was a second, shorter lease. We removed the idea instead: a server that has just started grants nothing
  for one lease, and the lease went from 3 s to 2 s. The price is that a restart counts as two more seconds of being
  down.
- **"A barrier on four is as good as saved, for repair."** It is not, if the laggard overwrites its copy of the last
  saved version to get it.

## What is still open

A bulk record on exactly three of four servers, whose holder died with the other two, may be undecodable until a fifth
returns. The file gives an error meanwhile, never wrong bytes.

## Recovery in detail

As of 01f28ed8.

If the grants do not agree, an earlier leader died, or lost servers, in the middle of an entry. The new leader must keep every
entry that was acknowledged, and must never change a decision that a reader has seen. It takes the lock exclusively on four
servers or more, and runs one round of Paxos about the uncommitted tail of the log.

1. **Collect promises.** The leader picks an epoch above every promise in its grants, and sends `RequestPromise` under those
   grants only. Under a grant that arrived later, it could keep an entry that a reader had found absent in between. A server answers if the grant
   still stands, its replica is not [partial](../../docs/design/healing.md#repair), and its promise is lower. It syncs the new promise and returns its prepared
   entries. Four answers are needed, and the leader waits briefly for more.
2. **Decide.** Start from the newest committed version that any server reports.
   - If any server holds a recovery entry from a later epoch, an earlier recovery may have decided already. Adopt the one with the highest epoch.
     An inode's first entry has [rules of its own](../../docs/design/healing.md#deleted-inodes-stay-deleted).
   - Otherwise follow the log forward. **Keep** an entry if three or more of the servers that answered have prepared it, and it can be
     decoded. A merely buffered copy lends its fragments, but does not count towards the three.
   - Before dropping an entry, count the servers that *might* have synced it: those that have it, its members that did not
     answer, and one more if a member that lacks it has restarted since, because that member may have lost its disk. Two more are counted if two such members are known to have lost data in their present runs, or have finished no ordinary anti-entropy pass since they were rebuilt. None is added on mere suspicion while two others say that they have lost data, since those wait for this recovery. If the count
     reaches five, the entry may have been acknowledged, so wait for more servers. Otherwise **drop** it.
3. **Write the recovery entry.** This is one entry in the new epoch that does everything the kept entries did. It carries
   whole stripes instead of fragments, so that a later recovery can adopt it from a single copy. A server accepts it in place
   of all its prepared entries, once the server's committed version has reached the recovery entry's `prev`.

Suppose that a leader dies while it sends entry 8, and no server has restarted:

| Entry 8 is on | The servers that answer | Decision |
|---|---|---|
| A, B, C, D, E | C, D, E, F | Keep. Three have it. It may have been acknowledged |
| A, B, C | all six | Keep. It was never acknowledged, but no reader can have found it absent, since any four servers include one that has it |
| A, B | all six | Drop. A reader may have started from C, D, E and F, and found it absent |
| A, B | A, B, C, D | Drop. Even with E and F it is on four at most |

If C has restarted since, the last row changes. C may have synced entry 8 and lost its disk, which makes five, so the leader waits for E or F.

A recovery entry is **decided** once four servers have synced it. Every later recovery then meets a copy and adopts it, even if
one disk has been lost. That is why four servers can read a file whose writer died together with the other two. On five servers
it is committed like any other entry.

The model checker and the simulator showed the need for these further rules:

- A server keeps the ordinary entries that a recovery entry supersedes, though they no longer count in a recovery. One of them
  may have been committed without this server knowing, and a later recovery entry may build on its fragments.
- Of recovery entries it keeps only the newest, so that failed recoveries pile nothing up. An older one may have been committed too. But every
  later recovery has then either adopted it or built on it. So when a server hears that a version is committed whose epoch and sequence number lie between those of its recovery
  entry's `prev` and of the entry itself, it applies that entry's change under the committed version.
- Only a later committed version removes a recovery entry. Learning or repairing to an older version leaves it in place, because
  this copy may be one of the four that decided it. A server that holds such a recovery entry does not count as behind.
- A server that lacks a decided recovery entry may copy it, and so become the fifth. If that server has the entry's `prev`, it
  appends the entry in one step instead of rebuilding its replica, because its copy of `prev` may be one of only five.
- To copy it, that server must hear from all four that have it, and it may be cut off from one. So a leader whose write needs that server does not wait
  for the copy. It runs another recovery, which adopts the entry and sends it to every server that the leader reaches.

After a recovery that cannot decide, the leader rests for an eighth of the time that it has rested already, from 40 ms up to 4 s. A server that comes or goes ends the rest.

If no client comes, the servers run a recovery themselves, once an entry has stayed prepared for the length of a lease. If five of them are in sync at that
entry, one only takes the lock, and announces the commit.
