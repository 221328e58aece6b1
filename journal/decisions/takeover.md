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
