# Holding a name

Status: current.

A rename away from a popular name that starved, and a hold that no vote waits for.

## The problem

A rename away from a name, or an exchange, must say which file the name leads to. If others keep replacing that name, the answer is outdated by the time that the vote arrives,
[again and again](../bugs/checks/bugs-found.md#a-rename-away-from-a-popular-name-could-starve). Ranks order only the transactions whose intents meet, and these never do.

## The options

Only the last was built. The others fell on paper.

| Option | Why not |
|---|---|
| The directory's vote takes whatever file the source leads to | An exchange between directories must tell each directory the other's file before either votes. A moved directory, a sticky directory and a file lock all need the file's own vote, too. |
| A place in the name's queue | An exchange of two popular names would have to be first in two queues at once, and other calls may pass a queue. |
| A `chmod`'s pause, with the call's rank | It needs no new kind of edit. But it would stop every name in the directory, and drop the queues of all its other popular names. |
| A hold that ranks like any intent under rule 8 | It must be dropped before each wait, and so laid for each attempt. And a vote that waits at the directory never rises in rank, so holds that overlap could keep it out for ever. |
| **A hold that higher ranks pass and that refuses lower ones** | Chosen: [rule 12](../../docs/design/transactions.md#earmarking-a-name). No vote waits for it, so rules 8 to 10 stay as they are. |

A hold has a transaction id of its own. Whoever clears it away sends a resolve that says "aborted" without asking any decider, and that must not drop a vote.

A call holds its names after two outdated attempts. After one, every loser of an ordinary race for a file would pay four log entries, only to find the file gone.

## The numbers

In the simulator, 39 clients each make a file and rename it over one name, without end. The fortieth renames that name away, or exchanges it, four times. These are the most replaces that ended during any one rename,
a replacer's included. Each range is over three runs, with none, half or all of the new files in another directory.

| The mover | The replacers | Rename away, before | After | Exchange, before | After |
|---|---|---|---|---|---|
| At the home | At the home | 48 to 70 | 48 to 70 | 50 to 124 | 50 to 94 |
| Locks for each operation | At the home | 52 to over 400 | 58 to 70 | 65 to over 400 | 60 to 73 |
| At the home | Eager | Stopped after 1 s | 57 to 70 | Stopped after 1 s | 71 to 74 |

With six movers at once, the most was 89. Before, 10 of those 18 runs were stopped after 400 replaces or 1 s.

We first expected replacers at the home to be the worst case. They commit in batches, and a mover at the home mostly gets in between two of those.

## What was still slow

[All of this has since been fixed.](../bugs/names/contended-name.md)

Where clients pass the directory's lock around, each step of a call waits for a whole round of the others, and a call that needs a hold has about seven steps. These still had calls of over 1 s, as they did before:

- Forty clients that all lock for each operation, with one mover, in two runs of three.
- Twenty exchangers among twenty replacers, with either half locking for itself, in five runs of six. Exchanges commit one at a time, and the end of each hold has those who waited for it try again.
- Seventy-eight eager threads that replace, with one mover, in one run of twelve. That call was a replace, and each move makes the queue start again.

Seed 94038 of the runs about contended names still fails, and is such slowness. A replace among 38 clients that lock for each operation is outranked, loses its place in the queue, and is outdated once, which takes a second. It never comes to a hold.

## Holding a name in detail

As of 01f28ed8.

Only a call that will take any victim can queue. One that moves or exchanges what a popular name leads to must look the name up, and get its vote in before the name
changes again. Rank alone does not help, because each replace has come and gone by the time that the vote arrives.

12. **A call that has been outdated, or has lost three times in any way, lays a hold on each of its names, and only then looks them up.** A **hold** is an intent that has the call's rank and never commits.
    A vote that would set the name, or join its queue, is refused if the hold outranks it, and otherwise passes. A place in the queue refuses in the same way the votes that would pass it.
    So the oldest call finds its names as it left them. The holds stay until the call ends, and are laid anew if it goes on losing.
    - The refusal names the youngest of the older calls. So the calls form a line, in which each waits for the one before it.
    - A call that can queue lays no hold for having been outranked. Otherwise a crowd of replaces would never commit together again.
    - A vote that has a place already passes every hold. Otherwise all behind it would lose theirs (rule 10).
    - No vote waits for a hold. A refused client drops its intents first, as in rule 8, or the holder's lookup could be waiting for one of those.
    - That client keeps its own holds while it waits. Such waits lead only to higher ranks, so two calls that hold the same names cannot deadlock.

No answer rests on a hold, since the votes check everything as always. So lookups and read leases ignore it, and if its client dies, it is cleared away like any intent.
