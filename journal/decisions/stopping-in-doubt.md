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
