# When a scheduled snapshot may go

Status: current.

**The problem.** Release 0.3.0 deleted scheduled snapshots whenever its fullest server had under a tenth free. Independent checks lost data so in seven ways, three with no fault.
A snapshot is confirmed data, and may go only when that is what keeps a set writable. None of the options below was timed: they were chosen by which loses less.

## When a set is short

| Option | Why not |
|---|---|
| Two servers under a tenth | On 400 TB it deletes history with 40 TB free |
| Only once writes are refused | Every deletion would stall the farm for seconds |
| **Two sound servers under a 32nd, and a deletion that frees more than they have left, or lack** | Chosen. The nearer the set is to full, the less a deletion must free, so no second threshold is needed |

"Sound" does not mean in sync. On equal disks one server fills first, is left out, and falls behind. If it did not count, no snapshot could ever go.

## What a deletion frees

What a snapshot holds alone is the wrong measure: a show that ten snapshots have is in none of their counts. So a server counts what a *run* of snapshots holds, and stops once that is enough.
A bisection finds the shortest start of the run, and those go, oldest first. Waiting for each one's sweep in turn would outlast a writer's 30 s.
Only stripes are counted, so a snapshot that holds nothing but names does not go.

## Room that is on its way

An overwrite takes room twice until the next checkpoint, and a deleted snapshot's room comes after a sweep. So nothing goes while the deciding server may be freeing something.
On a busy farm that is always so. There, the set fills, and a snapshot goes once it has gained nothing for 10 s. That is the one timer, and it can stall writers for that long.
The exact cure is a store that counts the bytes which it has yet to free, and it is not built.

## Readers

| Option | Why not |
|---|---|
| The servers note each read | The kernel's cache hides reads, and a paused reader makes none |
| Each reader writes to the catalog | A read-only credential cannot, and a full set may not |
| A long stay after any read | Looking for a file in all snapshots would give the whole farm `ENOSPC` for that long |
| **A word every 2 s while a file is open, and a stay of 20 s** | Chosen. It is shorter than a writer's patience, so a reader that has left fails nobody |

That alone loses the show if `cp -a` runs out of room: the copy ends, and 20 s later its source goes. So a reader whose mount is refused a write gets a day.
`snapshot restore` can do better, and notes itself in the catalog until it has succeeded.
