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

Receipts are never deleted, since no store can know that a sleeping mount is dead. Each is one small row, and a server reads its peers' rows once at each start.
A writer can forge another client's receipt, and so hide a revert from it. It could as well write the old bytes back.
