# A power cut after a copy lost a whole set

**Found by** reading what a store syncs when it opens, and then shown on real processes.

**How it showed.** A set was restored with `cp -a`, `heal` exited 0, and a program synced ten new files. After a power cut all twenty
files were gone. Moving three folders to new disks in turn, with `heal` between, did the same.

**The cause.** A store synced only the files that its own last process could have left unsynced. `cp` syncs nothing, so the old segments and
the index's tables were only in the page cache while the server voted on them.

**The fix.** A folder is synced when it is locked. There are two ways, and each is slow somewhere. These are milliseconds on a busy virtual
disk, in three runs:

| | 20 clean files | 256 | 10,000 | `syncfs` |
|---|---|---|---|---|
| ext4 without a journal | 1 to 76 | 624 to 705 | 3,058 to 3,999 | 27 to 43 |
| The same, after another program has written 1 GiB | 8 to 74 | 28 to 1,024 | 4,350 to 5,251 | 245 to 291 |
| ext4 with a journal, on a loop device | 7 to 112 | 672 to 784 | 25,664 to 26,888 | 0.3 to 3 |

We had guessed that the sync of a clean file is free. It flushes the drive, so the 200,000 segments of a 50 TB disk would take one to nine
minutes. `syncfs` costs nothing for the store's size, but waits for every other program's writes, without a bound that we control. So a folder of up
to 256 files has each synced, with its folders and those above it, and any other gets `syncfs`. A store that large has about 60 GiB, and
usually a disk to itself. `syncfs` also serves if a file or a folder above cannot be opened.

Skipping files by their times would be quicker, but a copy can keep those, and a wrong skip loses a set.

**The cost.** Up to a second more for a start. A large store on a shared disk waits for that disk's other writers.

**The test.** `a_folder_that_has_just_been_copied_survives_a_power_cut_once_it_is_open`, on ext4 and XFS, in both ways.
