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
