# A home runs one step in its caller's name, and relays the others

Status: not landed.

This is the log's side of errands. The model checks it.

## The problem

A change of names has steps on several inodes. If a home runs them for a mount and then dies, the mount must learn whether the change was made, and no copy may run later.

## Exactly once

| Option | Outcome |
|---|---|
| A message that closes a request, and a stored bar on the directory | The first plan. It needs a new message, a new item, and rules for pruning that |
| Send the request again, and let its deciding step consult the reply cache | The model: a rename finds its own work done, and reports `ENOENT` |
| **The deciding step runs under the mount's id, and a retry runs as a plain write that always fails** | Chosen. The reply cache already stores the failure of a write in doubt, so the retry is the close |

Deadlines, receipts, permits, pruning and kept replies then need nothing new. An errand that is dropped goes into its inode's queue with its time up, so the code that hands back any late call speaks for it too.

## Relays

A home used to take the lock of whatever it worked on. It now forwards an errand's steps, and the replies that it keeps on the counter, to their own homes.
A step names its mount, so the other home's advice and leases go by that mount and not by the messenger. The gain on the counter was not measured alone.

Counted in lockstep, with the locks at the homes:

| Change | Mount's requests, before | As an errand | Between homes | Entries, before | As an errand | Syncs in series, before | As an errand |
|---|---|---|---|---|---|---|---|
| Create | 3 | 1 | 0 | 4 | 3 | 1 | 2 |
| Unlink | 2 | 1 | 0 | 4 | 3 | 1 | 2 |
| Rename in place | 2 | 1 | 0 | 3 | 3 | 2 | 2 |
| Rename to a free name elsewhere | 3 | 1 | 6 | 5 | 5 | 2 | 2 |
| Replace from elsewhere | 4 | 1 | 6 | 7 | 7 | 2 | 2 |

The aim was at most four requests between homes, and 3 and 5 entries, for the last two. Both are missed: each voter still writes one entry to vote and one to resolve.

## What a home's own writes brought

Both were found by reading, and neither has been shown to happen.

- **A home could raise a reverted set's receipts before that set's audit,** because servers' clients were let in at once. Another set now treats a home like a mount. This has no test of its own.
- **A home that is reverted with its memory draws its old ids again,** and another directory could answer a new vote from its reply cache. So ids skip the length of any stop of the clock, or pause of a home.
  A test reverts a home under renames. We have not shown that it fails without the skip, but it found another bug.

## The reply cache

Every write decoded and encoded all of its client's open answers, and one write that waited kept all later answers open. A home has hundreds open on a busy source.

| Option | Outcome |
|---|---|
| An item for each lane | Not built. A batch would write a row for each vote, and rows are a server's largest cost |
| Votes that are safe to repeat, and cache nothing | Not built. A late copy would lay an intent again after its resolve |
| **Keep one answer for each lane, and store the item once for each batch** | Chosen. The stored form is unchanged |

An entry still carries about a dozen bytes for each of that client's open answers, which its whole batch shares.
