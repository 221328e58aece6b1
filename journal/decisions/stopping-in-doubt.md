# In doubt, a set stops and keeps everything

Status: current.

## A set that starts cold

**The problem.** A file moves from set 0 to set 1. Set 0's machines are restored whole, and start while set 1 is down. A job writes to the old name, and so over the moved file.
That showed on real processes. We had let an unsure set take writes, and even removals if a note outside its data folder agreed with its store. A machine's snapshot takes the note along.

| Option | Outcome |
|---|---|
| Take writes, as before | Loses data after a restore, to spare a refusal after a double outage |
| Serve nobody | Breaks the promise that four servers can read |
| **Serve reads, refuse changes, and let an operator overrule that** | Chosen |

The refusal is at the inode's leader, for each operation that begins a change. A write-back is let through and the exclusive page lease is refused, since stores that a program has made must not be lost.
The call waits 5 s first, as for an outage. `heal --admit` only lifts the refusal. The set goes on asking and deletes nothing, so a wrong admission is still mended when the other set is back.
Two peers pass the admission on to a server that restarts.

**A restore in the middle of a move.** The deciding vote leaves the mark that shows the restore, and may start up to 5 s after the votes that were lost. A set used to be admitted after 2.1 s.

| Option | Outcome |
|---|---|
| Count no testimony from a set's first 5 s | Exact, but every restart of a whole volume takes writes after 5.2 s, not 2.2 s |
| Wait only if the notes show a restore | Misses whole machines, and servers without notes |
| Wait only for a witness that started earlier | Of two sets, one always has |
| **Wait unless the witness was refusing changes in the asker's first 2 s** | Chosen. The vote must be sent within 2 s, and such a witness turns it down |

So sets that start together wait for nothing, and one that restarts beside running sets takes writes 3 s later than before.

**What is left.** A vote that is sent to an unsure witness may be held up until that is admitted. This needs a set to be stopped, restored and started within 2 s of its vote, just after the other has restarted.
The audit then mends it a moment later, as after a revert with memory. We thought of holding such votes back at the client. But a vote that is in doubt after a plain restart would then fail with `EIO`.
[It is now sent with a mark](audits-before-sessions.md), and refused.

## A dispute

**The problem.** A server that had a commit which its peers lacked copied the inode aside, and followed them. Each peer stored the list of such inodes, and clients refused just those.
That took 580 lines, and a dozen entries under `bugs/restores` are about it. Two were still open: the list ended with its holder's disk, and full disks could not store it.

| Option | Outcome |
|---|---|
| Let each peer keep its list until an operator ends it | Tried in [a patch](../unfinished/disputes-and-damaged-stores.md). It still needs room, and keeps every aside |
| One flag in the superblock | A server that has missed the end would raise it again for all |
| A timeline before which the set must not serve | Only a salvage could end it, which is much for a known lie |
| **Two counters, begun and ended, and the whole set stops** | Chosen. Each only rises, so greetings merge them in any order |

The holder keeps its copy where it is. While it has one, it begins a dispute whenever none is open. So a peer that ends one wrongly, or has other counts after a restore, costs only a moment.
We first kept that in memory. A holder that was down while the others gave up then came back to peers that had written past its commit, and was repaired like any server that is behind.
So its superblock has a third number, the dispute since which it has held something. If that one has ended without it, it disputes every commit that a repair would replace.

**Nobody gets a lock,** not even the clients inside servers, which a set that is being mended lets in. Another set's mend or garbage collection would otherwise act on the older version.
Nothing is deleted, and a new disk waits for any unsettled entry.

**A stop must rest on more than a refusal did.** The old code refused an inode on first sight, and took that back if a repair proved a lie. A stop cannot be taken back, so:

- The lists that peers give before they vote begin a dispute only if three of them have an earlier commit and no [alibi](alibis.md). A list does not show a prepared deletion, which an old disk within the budget can meet.
- A store that sees another chain waits until four peers agree on it. Without that, honest servers that had just restarted took a liar's commit for the true one, and stopped the set in 7 of 12 cases.
  We first blamed alibis that came late, and changed that to no effect.
- Nothing is disputed while a peer is in a salvage, since the first store to finish is ahead of the rest.
- Too many copies for the quarantine still stop nothing. A long run could reach that count within the budget.

**Giving up.** The command used to name no version, so a "yes" also erased what had come since the question. It now sends each server the time at which that last began to keep something.
Counts would not do: one copy can expire while another comes, and a restart can bring another folder. The dispute is ended in a second round, or the first holder to be told would reopen the set beside the second.

**Cost.** A writer that lies to one server, while three others restart, now stops a set and not one file. It could already stop the volume by a lie about the top directory.
An aside from before format 11 still stops its set, but no salvage can choose it.
