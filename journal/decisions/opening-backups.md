# A backup's folders are made to agree before any server starts

Status: current.

## The problem

`backup open` started ordinary servers on the copies. Those are built to wait whenever an absent peer might know better, and in a backup no peer ever comes. We found five such waits.

| The copies | What the servers waited for |
|---|---|
| Sets copied in turn, or from 0.1.0 | A mend, which needs five folders of each set, and minutes or hours |
| Four folders, of which one stopped a moment early | A fourth source. Meanwhile a busy directory hid its idle files too, although any one folder has all its entries |
| Four folders, of which two have a half-sent write | A fifth answer, since a server that has restarted may have lost that write with its disk |
| One or two folders later than the rest | An operator, to decide the dispute |
| Folders of 0.1.0 from different moments | Three peers that no other remembers as newer |

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Wait for the mend, and show its progress | Ends none of the waits with four folders |
| Add empty folders up to six, and salvage | Half as much room again and a whole rebuild, to get one file back. A salvage also prefers the newest version to one that can be read |
| A reader of stores with a mount of its own | A second file system, with its own rules for intents and permissions |
| A backup mode in repair and recovery | Exceptions in the code on which live data depends most |
| **Align the stores in the command, and let the servers skip admission** | Chosen |

The command opens one set's stores itself, and compares their inventories. Each inode that differs gets the newest committed version that four folders have, or else the newest of all.
The rest of its log is settled by the very function that a recovery uses.

The servers skip admission by a hidden flag, with which they delete no file either. The mount's flag keeps its file locks apart from those of the live volume, whose id it has.

We first let `--in-place` align the folders themselves, since that flag had always changed them. A model then opened three early folders and a late one, and so destroyed a version that five folders had held.
To refuse such an alignment would have kept the largest backups shut. So `--in-place` now copies all but the finished segments of the extent store, and links to those.
No address there is written twice, and a store frees nothing through a link. That also keeps a migration or a mend from changing the backup.

The names are checked once the mount is there, so nobody waits for that. They are mended only if they disagree, every set is there, and each has five folders.

## The verdict

At first only the inodes that differed were read. That vouched for [drives that were not there](../bugs/restores/backup-open-vouches-unread.md).

| Option | Why not |
|---|---|
| Compare the segments' rows with the drives' lists | Misses drives from a later time, whose segments are as long but have holes |
| Look for those holes too | Misses a copy that has filled them with zeros, and rot |
| Read every fragment before the servers start | Keeps the mount away for as long as all the drives take to read |
| Read each tree through a client | Each lost file takes 24 s to fail, and each snapshot reads all that it shares again |
| **Ask the servers for each version's fragments, while the mount is there** | Chosen |

It goes through the inodes and not the names, so a stripe that many snapshots share is read once. Only a tree that lacks something is walked, for the paths.

Alignment still copies between stores by itself, and not with the servers' `Copier`. That rebuilds a stripe from four peers and waits for absent ones, which is what a backup cannot do.
So a second repair remains, but it no longer judges its own work: whatever it spoils, the verdict shows.

## What it costs

Each store is opened two or three times in place of once, and its whole index is read before the mount appears. A folder that fails this is left out. The command returns only after it has been through all names and all data.
