# Two nodes of one file did not hear of each other's changes

**Found by** a model's independent attempt to break the code.

**How it showed.** The mount's callers were outside its PID namespace. One program had an SQLite database open in WAL mode, another machine renamed its directory, and a second program opened it by the new path. Of 40 confirmed commits, 20 remained.
After a file's own rename, a store was dropped, and `copy_file_range` stopped short.

**Cause.** A hidden caller gets [a node for each name](../../decisions/nodes.md#a-rename-with-two-winners), with its own pages and size. We told names apart by the directory's *node*, and a moved directory gets an alias. So every file beneath it got a second node.
The claim on a database's shared memory let both nodes in. And notices go only to other machines, so a change through one node never reached the other.

**Fix.**

- A file's name is now its directory's inode and the name in it. A file that keeps its name keeps its node.
- A change through one node is heeded by the file's other open nodes before it returns, as another machine's change is (`quirks/attributes/siblings.rs`).
- Only one node of a file can claim it as shared memory. A database that comes by another node is refused, as on a second machine.

**What is left.** Two nodes are coherent as two machines are, so they are not shared memory. One node for both names would let the kernel skip a rename, which would then have two winners.

**Cost.** A change to a file that is open under two nodes reads its attributes once more for the other node.

**Tests.** `posix::two_nodes`.
