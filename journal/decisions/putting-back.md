# When a salvage puts a version back

Status: superseded by [kept-copies](kept-copies.md).

## The problem

A salvage put a [disputed version](disputed-commits.md) back unless the peers had written past the version that they had when the dispute arose.
That [destroyed a later write](../bugs/restores/salvage-destroys-a-later-write.md) and [deleted a file](../bugs/restores/salvage-deletes-a-saved-file.md).
We had overlooked that one store's fragments decode nothing. So putting a version back gains names and attributes, and can only lose stripes.

## The options

| Option | Outcome |
|---|---|
| Tell from the versions whether the peers' is an ancestor | Not built. A version does not name its ancestors, and peers that have gone back use the same epochs again |
| Never put a disputed version back | Not built. It would drop attributes that cost nothing to keep |
| Put it back, and have every peer keep its own aside | Not built. A readable file would still give `EIO` until a second salvage |
| **Compare the two copies, and put it back only if nothing is lost** | The holder has both. They must be a file's, with the same stripes and names, and the aside must have no earlier `ctime` |

An operator can still choose the holder's side, by rejecting its peers. That is the rule by which a salvage is taken back, so `Spare::comes_back` has both, and the forecast uses it too.

## A wrong turn

At first a directory could come back too, and so could any file that still had a link. A model's attempt to break that lost a saved file again.
The directory came back naming a new inode that was gone, and the old inode came back with the rename's intent, which then deleted it.
A change of names spans inodes, so it cannot be judged one inode at a time. It now stays in quarantine, which is the known issue `disputed-names`.

## The price

A later change of attributes alone is told by its `ctime`, and so by clocks. Stripes need no clock.
The holder compares the copies after each pass. A forecast made before that says that the version stays aside, although the salvage may then find it harmless.
