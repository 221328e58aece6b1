# A data folder becomes a drive

Status: current.

A server that had outgrown its one disk could only be rebuilt from its peers, six times over for a set. `sixfold drive convert` leaves its segments where they are.

A segment's row can name any drive, so no address changes. The command copies the index and the WAL to flash, sets the drive in those rows, and renames the old store to a drive's label. Segments with prepared entries are copied too, since votes rest on them.

| Option | Why not |
|---|---|
| The server converts when it finds a store in a bay | A wrong mount would then be converted unasked |
| Convert while the server runs | The WAL and the index would have to move under it. One server's stop costs a set nothing, and the copy takes minutes for the largest index |
| Give the segments numbers among the drives' | Every span's row would be rewritten |

"Is this address on flash?" was a comparison, and is now a look into the routes. A span on flash may cross from one segment into the next, which no piece does, so the searches for owed and draining spans ask about both its ends.

The old fragments stay in the order in which they were written, so a spinning disk is no quicker until it has been drained.
