# Keeping a disputed commit aside

Status: superseded by [stopping-in-doubt](stopping-in-doubt.md).

## The problem

One server has a commit that its peers lack, and they have no [alibi](alibis.md). It is a faulty writer's lie, or the last trace of a write that four disks have lost unnoticed.
The server kept its copy in place. So the inode stayed on five servers, `status` said "damaged", and `heal` never returned.

We had thought that this took four restarts within ten seconds. In one of eight seeds of a test of garbage collection, it came with no restart at all.

## The options

| Option | Outcome |
|---|---|
| Discard the copy | [Tried before](../bugs/healing/ruined-inode-stops-a-rebuild.md). It erased a true write |
| Leave it, and let `heal` return | Not built. With another server down, the file would still refuse writes |
| Keep only what the repair overwrites | Not built. It needs a stored form for holes and absent names, and is of no use once its base has changed |
| **Copy the whole inode to an id that no client uses, and then repair** | The store's checksums, scrub and freeing apply as they are, and one routine copies in both directions |

The store gains one WAL record and one field, which say whose copy this is and for which version it has made way. Such a copy is always partial, and is in no digest or listing.

## Keeping is worth nothing without a way back

The entry on alibis had turned this option down, because three right folders would no longer find their fourth fragment. There are now two ways back.

- A repair that cannot decode a stripe takes the server's own fragment from the aside, if that has the stripe's very version. This needs no decision, and cannot be wrong.
- A salvage puts the whole copy back if no store has written past the version that replaced it. That saves names and attributes, of which one copy is enough. Its forecast names such inodes.

Our first rule was to put it back whenever its version was the newest. But a lie can carry any number, so that would have undone writes which were acknowledged after the repair.

The aside is never erased while its inode is unchanged, not even on a full disk. Afterwards it lasts a day. That is longer than before, when the peers' next commits overwrote the copy at once.

## What still waits for an operator

The copy stays in place, as before, unless four peers agree and all five are intact. Three against three is what wrong folders look like. It also stays beyond 1,000 asides, and if it would take over half of the free room.

## Tests

`a_false_commit_whose_server_restarts_with_three_peers_is_disputed_until_it_is_given_up`, `a_commit_that_is_kept_aside_supplies_the_fourth_fragment_when_three_right_disks_are_back`
and `a_salvage_puts_back_the_attributes_that_only_a_copy_which_is_kept_aside_has`.
