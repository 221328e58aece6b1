# Receipts

Status: current.

How a mount can tell that a set has lost its acknowledged write, whatever was reverted.

## The problem

Virtual machines that are [reverted with their memory](../bugs/restores/reverted-memory.md) go on in the same run. A mount compared the count of batches that each server
had told it with the count that the server remembered telling. That missed a forwarded write if the mount slept before its next pong. It also missed everything if others wrote enough
and the servers then restarted in turn, since the memory did not outlast a restart: the mount read none of 100 acknowledged appends, in four runs of four.

## The options

| Option | Result |
|---|---|
| Compare the counts that a home passes on | Built twice before. One form refused sound sets, and other writers hid the revert from the other |
| Save the counts that were told | Still misses the forwarded write. The counts mean nothing after a rebuild |
| The highest operation counter of each client | Only that client raises it, and it means the same on every store. But write 5 can be in the snapshot and write 4 not |
| The highest few counters | Narrows that gap, and does not close it |
| **The highest counter in each lane** | Chosen |

A client gives each write that is under way the lowest free lane, in the low ten bits of its counter. Writes in one lane follow each other, so the highest is exact.
A client that writes one thing at a time leaves one row in each store. Beyond 1,024 writes at once, the rest share a lane.

## What else it took

- **The mount's own next write can hide the loss.** It reconnects to one server first, and that server's home raises the receipts on the other five before they have shown them.
  So a server that lacks a receipt is not used until another vouches for the write, on a session that has answered since.
- **Three stores must lack the same write.** Three that each missed another are a healthy set.
- **Recovery entries carry the receipts** of what they adopt. Otherwise a write that was recovered from three servers would look lost.
- **A store copies its peers' receipts after every start,** and not only after a known loss. Disks that drop their last syncs in turn are within the fault budget, and nobody notices them.

## What stays

The counts that servers remember in memory stay as they were, with their limit of 16,384 clients. They now matter only to a mount that has read newer bytes and written none.
Since then, such a mount also [borrows receipts](borrowed-receipts.md).

Receipts are never deleted, since no store can know that a sleeping mount is dead. Each is one small row, and a server reads its peers' rows once at each start.
A writer could at first [forge another client's receipt](../bugs/restores/forged-receipts.md).

## What clients remember in detail

As of 01f28ed8.

A client [remembers](../../crates/log/src/session/rollbacks.rs), for each store, the server's run and how many WAL batches it had synced. Every `Accepted` and every pong carries that count, and a home's `Done` carries all six.

The servers keep a [chronicle](../../crates/protocol/src/chronicle.rs) of each store's last 18 **stints**. A stint begins when a server has started and three peers have greeted it, or when a store that has served is found to have lost data. It has a number, the WAL batch at which
the store resumed, whether a loss is known, whether the server has voted, and which stints the other slots had reached when the store caught up. Every superblock has the whole chronicle, and greetings spread it, so it outlasts any disk. A peer's word on another's stints counts only while that one is out of reach. A server shows it to each client before the welcome, and again when it changes.

- A store **lacks** data from a stint that resumed below what the client saw, or found the store empty, damaged or rejected, until it has caught up or its right folder is back. Two lacks came in turn if one store caught up before the other's stint began.
- A stint that does not go on from the last run that the client saw at work begins a lack too. Either the chronicle has gone back with a backup, or it no longer reaches back far enough to tell.
  In the second case the client asks the server where that run ended. Each store keeps the ends of all its runs in its index, and answers unless it has been rebuilt since.
- A power cut can keep a run out of every chronicle, and the next run then takes its number. The client allows for that until the server has said that its run is on disk. A server is not in sync until its chronicle on disk says that it has caught up.
- The client refuses the set if a lack in which the store voted with no known loss overlaps any other, or if a salvage has ended one of five that overlap. It ends its sessions, and counts none of the servers towards a quorum for as long as any of them last showed such a chronicle.
  It tells nobody, so no client can stop a set for the others.
- A virtual machine that is reverted with its memory begins no stint unless its peers notice. So each server [remembers](../../crates/replica/src/told.rs) the count that it last told each of 16,384 clients, and repeats it at the client's next session.
  A client that was told more in the same run and stint has found a revert. If it finds two, with no word from the second server in between, it refuses the set for good.
- Each store also keeps [**receipts**](../../crates/protocol/src/ledger.rs): for each client, the id of its last write in each **lane**. A client gives every write under way a lane to itself. Receipts come with log entries, outlast restarts, and are copied
  from the peers after each start. A server shows them before the welcome, and the client refuses the set if three intact stores lack one of its acknowledged writes. It does not use a server that lacks one until another has vouched for that write.
