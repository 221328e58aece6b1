# Short cuts for ordinary changes of names

Status: current.

## The problem

At the peak, most log entries come from changes of names that nobody contends: 5,000 renames a second, and 2,000 files that live for seconds. And on separate machines, any round that needs five servers takes 15 to 20 ms,
where a plain round trip takes 5. At only 20,000 operations a second a rename took 91 ms by itself, a lock file 99, and a create with its write 114. Hot writes wait behind those calls, since they share threads.

We set out to halve entries, messages and round trips. **We did not. A new file saves one round of its four, and renames have hardly moved.** The last section says why.

`farm/name_costs.rs` counts each routine with its lookups, resolves and deletion: 40 mounts at the peak's rates, on two sets, with every hop a round trip of 2 ms. Its budgets are tests.

| Routine | Log entries | Messages | Round trips in series |
|---|---|---|---|
| A job moves between queues (one time in ten it stays) | 4.09 → 3.72 | 106 → 99 | 6.1 → 5.9 |
| A file is made, written, and removed 2 s later | 7.47 → 7.52 | 240 → 225 | 12.9 → 9.6 |
| A lock file is made and removed | 6.19 → 6.24 | 191 → 177 | 11.3 → 7.2 |
| A draft is written, and replaces a name | 11.53 → 11.29 | 349 → 330 | 17.9 → 14.2 |

**The table flatters the round trips by about one** in the second and third rows, and perhaps the fourth: the first counts included waits for leases on the path, which the test now keeps renewed.
Only those two figures were counted again after locking ahead was taken out. The other budgets still held. **Nothing was measured on real mounts afterwards.** Before, a rename took 4.25 entries there.

## The changes

A create and its write took four rounds: the new inode's lock, the two votes, the reference, and the write. Three are left.

| Change | What it gains by itself | What it costs |
|---|---|---|
| **A lease outlasts its client's own writes.** The creator gets it with the birth, runs the resolve on its copy, and keeps it as cover while it writes | One round and one plain trip, and 18 messages about references. A lock file's unlink needs no `stat` | Two messages more for a new file, and one for a rename |
| **A resolve waits 0.9 s at a home,** where it waited 0.2 | Entries, but only where the inode changes again so soon. `bench peak` moves each file twice a second. A file that is renamed once gains nothing | A driver has four times as many vote slots in use. A home that dies loses more resolves, which their drivers send again |
| **A deletion is relayed to the file's home** | Nothing that the test shows: about 6 `Lock` messages a file before and after. It keeps the lock at the home when a second server steps in, which one discarded variant provoked (7.5 → 6.0) | Two requests, in one deletion of five |

The first row's gain is read from the messages by kind: `References` and `StatSettled` go. We did not build each change alone.

0.9 s is what fits before another client could have a lease in any case. Mounts keep 0.2 s, since one that is unmounted drops what it has deferred.

## What we got wrong

- **Each create had the home lock the next id of its group.** That saved a round and a plain trip: a spooled file took 8.1 round trips, and a lock file 5.1. But those requests need no credit. In `a_long_overload_slows_every_program_down_and_fails_none`
  a burst of them kept a home from its pings, it lost grants, and a publisher starved. We had not run `crowd` before offering it. [A narrower form](hops-of-a-publish.md) has since landed.
- **A far file's resolve is needed, even if nobody can see the file.** We let a move return without it if the file had one name and was open nowhere. No path and no `fstat` could then depend on another set, which is all that rule 14 says.
  It cut a rename from 4.0 entries to 3.6, and a quarter of them by a round. But two tests of restores failed: if the mover dies and the new directory's set goes back, **only the file's pointer can make an acknowledged move again.**
  The design now says so. [A patch](short-cuts-for-names-secluded.patch) has the code.
- **An orphan's resolve at once,** since no later entry will carry it. It gained nothing, and broke counts of syncs.
- **A second lease with the resolve's answer** was on its way when the creator next wrote. That write then had to recall it. A test of something else showed it.
- **We offered the lease before running its model,** which then found [a stale copy](../bugs/names/lease-spared-for-an-earlier-write.md).
- The later resolve exposed [an old hole in repair](../bugs/healing/repair-waits-for-a-full-source.md).
- Reading found [two holes](../bugs/names/creator-builds-on-its-copy.md) in the lease that an errand gives its creator.

## Why a rename stays dear

Three inodes change, and each has its own log, so three entries are the least. With two sets, three renames in four touch both. Those take three rounds, and one or two entries more.

**No protocol can spare the third round when the two directories are on different sets,** short of a fifth entry. One of the two must save its part before it knows the outcome. Let the call return with no further entry there, and then let
all that set's machines lose power while the other set stays down. What it has stored is the same as after a call that was refused. So its `stat` shows old times after a call that succeeded, or new times after one that failed, or fails every path through it.

| Not built | Would gain at the peak | Why not |
|---|---|---|
| Take a far intent for committed when in doubt, and store the times | 3.1 entries, and two rounds | A failed call could move a directory's times, and a restore could lose an acknowledged move |
| All three inodes decide together when they share a set | A round, for a quarter of the renames; for all, with one set, or within a directory | The likeliest next step. The file needs a record, or its stamp as one. A finisher must ask the file before the directories, since a file with no link counts as having voted. It needs the model first |
| Skip the far directory's entry if a later change has moved its times already | About 0.3 entries | It costs as many requests, and its answer waits for the entries in flight |
| The deletion carries the victim's resolve | One entry of a file's six or seven | The resolve would wait 3 s, and `rm -r` would leave thousands of vote slots to conclude |
| Keep new directories on their parent's set | 3.3 entries, and two rounds | A show's whole tree, and its load, would lie on one set |

These gains are worked out, and not measured.
