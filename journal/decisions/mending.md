# Checking and mending in fixed memory

Status: current.

**The problem.** `fsck` kept every inode and name in memory: 887 MiB for 400,000 files. Its repair needed the volume
to keep still, and guessed from directories' modes which of two names was newer. Servers could run neither.

**Options.**

| Option | Memory | Work on a sound volume |
|---|---|---|
| The census | 2.2 KiB a file | One inspection for 512 inodes |
| Ask each entry's inode, and each pointer's directory | Fixed | Three operations a file, two of which take its lock |
| Sort both sides on disk | Fixed | As the census, but a server would need scratch space on a disk that may be full |
| Checksums first, then ask only about suspects (chosen) | Fixed | As the census |

Only the first and the last were built. [The measurements](../experiments/fsck-memory.md) compare them.

The checksum is linear in the stamps, so the sum in an inode's state cancels its entries without any pointer being
read. The cost is that a pointer with the right stamp and a wrong name goes unnoticed. No restore causes that, and the
simulator's census compares every pointer.

**Where a name goes when only the inode remembers it.** We first made the entry again in place, as XFS does. But a
salvage can bring back a file that was deleted on purpose, and its old name would reappear in a directory that had
never gone back. The pointer alone cannot tell that from a lost create. So a name returns in place only if the
directory's set is known to have gone back and the inode's has not, or if the file is still visible under an older
name. Everything else goes to `/lost+found`. `fsck --repair` is told of no set, so it always takes that way.

**A link that only the directory remembers** is counted. It may have been unlinked since the backup, but a restored
directory is expected to show its old names, and dropping it could undo a `link`.

**Wrong guesses.** The first test of 200 random restores failed in about 80. In most the test was at fault: a rename
whose inode and destination are both restored is simply lost. The other nine passed once the last call's intents were
resolved before the restore. If its decider goes back first, such a call is aborted whole.

A review found two gaps. The walk that fills in old volumes passed over stale names and then called itself done, so
it now mends when it meets one. And a mend left orphans nameless if `/lost+found` was open to others, which was fair
for a command but not for servers that then serve as healthy. It now makes `/lost+found.2`.

## A mend in detail

As of 01f28ed8.

The servers and `sixfold fsck` run the same [four passes](../../crates/fs/src/tree.rs). The first reads every
inode's state and every directory, and adds their stamps into 131,072 checksums that cancel where all is sound. The
second and third look only at the inodes whose checksum did not. The last follows each directory up to the top.

| What a pass finds | What a mend does |
|---|---|
| An entry whose inode is gone | Drops the entry |
| An entry with a lower count than its pointer | Drops it, after making the newer entry if that is missing too |
| An entry with a higher count | Moves the pointer, and drops the older entry |
| A file's entry with an unknown id | Counts it as a hard link |
| A pointer whose entry is missing, when only the directory's set has gone back | Makes the entry again, if the name is free |
| Any other pointer whose entry is missing | Names the inode by its number in `/lost+found`, since somebody may have deleted it |
| A directory that is inside itself | Moves it to `/lost+found` |

No step deletes an inode. Only root may enter `/lost+found`, and a name that turns up later replaces the one there.
If anything else has that name, the mend uses `/lost+found.2`.

A mend is safe while the volume is in use. It reads one side of a name before and after the other, and a stamp
never comes back, so no rename passes for a fault. Each step is one transaction, so a mend may be cut short or run
twice at once. It passes over a ruined inode, and fails if a set is down. It also fails if a set has no room to
correct a pointer, so that set stays unadmitted until its disks are enlarged.
