# Checking restores, changed tests and proofs

A model that had written none of the code checked the changes since 1bebff9. No person did.

## Changed tests

A script paired each of the 1,375 old tests with its successor, and the model read the differences in assertions, numbers and marks.
It also read the changes to the simulator's checkers and to the model of the histories. Of other helpers it compared only constants.

| Change | Verdict |
|---|---|
| The simulator allowed a directory's link count to be out by as much as the client itself reported, at any time | **Weaker.** A healthy `stat` could have missed an acknowledged `mkdir`. The record of calls now bounds it |
| The simulated kernel began to show its threads' states, and `starved-page-in` then passed | **Weaker,** since `hidepid` shows none. The old form is back as a second test, and passes |
| Two tests skipped format 10 | Only until it was settled. Both are whole again |
| Lost file locks: any call on the mount may fail, and bystanders store before the loss | Looser on errors, by design. Stricter on data, since no file may change. A bystander's later store now gets `SIGBUS` |
| Inode numbers pass only those that something remembers | Went with the clock. The chance of a repeat is still tested |
| Tests of twins, watches, tallies, read turns, told sizes, the census, `last-commit`, nodes by name and SQLite's claim | Gone with their mechanisms |
| Signatures, format 7's WAL, overlaid backups, `fsck`, salvages, page leases, callers in other namespaces | As strict or stricter |
| `FIONREAD`, `fchmod`, `getcwd`, local locks, a killed keeper, reads into mappings | Shrunk to the limits below |
| The histories let a copy take a zero beside a truncation | **Weaker.** The strict check is now the test of `copied-zeroes` |
| Staged tests count the locks of the busiest server, and not of all six | Looser on that sum, and as strict otherwise. The old check was wrong: limits are for each credential, and the small ones are not in force there |
| The simulated kernel finishes a drop that the mount no longer waits for | Right. So does the real call |
| The planted bugs | Each old name is still in the code |

## Proofs

A case passes if no FUSE file system can fix it, or if ext4 shares it and the promises allow it.
The model read the kernel's source for `fuse_splice_read` and `fuse_dir_operations`, and judged the other arguments from memory of it.

| Case | Verdict |
|---|---|
| `FIONREAD` and `fchmod` on a silent mount; old ends and cached pages on a paused one | Holds. No request is sent |
| The old end on a mount that is cut off and also appends | **Fails.** The mount could raise the size and refuse the append. Now `cut-off-appender` |
| `EINVAL` from a copy within one file | Holds. It is a refusal in place of a short copy |
| `flock` on a directory, and `F_SETLEASE` | Holds |
| Every holder of the device is killed | Holds. The cure has not been run under systemd |
| A ring's position | Holds |
| A crash between a write's pieces | Holds |
| A reader between the pieces of over 256 buffers | **Fails.** The argument was a cost, and promise 2 allows no torn stripe. `torn-stripe` again |
| `getcwd` after a move | Holds, with an added argument for a busy parent. It did not cover paths of over 4 KiB, now `deep-move` |
| Direct I/O into a mapping, and zeroes in a page that is cut | Hold. ext4 shares the second |
| The same zeroes from `copy_file_range` | **Fails.** The mount chooses that path. They were in 59 of 808 copies into a file with `O_RDWR`, and in none of 5,531 with `O_WRONLY`. 1bebff9 had 22 in 1,867. Now `copied-zeroes` |
| Reverts with memory, and a restore within 5 s of a vote | No proof was given. Now `unnoticed-restore` |
| Zeroes from `sendfile` during an append | Holds, but on any kernel: an interrupt or a hypervisor can take the processor too |
| `syncfs` | Holds without root. **Fails** with it. On a toy `fuseblk` mount over a loop device, `sync -f` waited the 1 s that the answer took. Now `early-syncfs` |
| A backup laid over a folder of format 7 or 8 | Holds. Its bytes can equal a sound folder's |
| Old times beside a new name, after a call across sets has failed | A choice, which keeps `default_permissions`. Nothing is taken back |
| `disputed-commit` | Proves only that the server cannot tell. It could still set its copy aside, so this rightly stays a known issue |

## Restores on real processes

Each run had two or three sets and two mounts on one busy machine, with data in tmpfs, and used only the documents' commands.
Six programs each changed a tree of their own: creates, appends, links, renames of files and directories, and removals.
Every call and its answer was recorded. So these runs check durability and names, and not races between programs.

| Faults under that load | Runs | What had to hold | Result |
|---|---|---|---|
| Nine each of: whole sets killed, paused or started alone, three servers of two sets killed, a new disk | 3 | The tree equals the record. A failed call is whole or absent, and absent after `EROFS`. No mend begins | Held, in 7,760 calls |
| One or two sets restored, twice with all servers killed during the mend | 5 | Every file is kept that its own set's backup has, with its bytes. Link counts are right, no number repeats, and no removal takes another name's file | Held |
| Three servers restored, the salvage's command killed, and then its servers | 2 | The same, but for unreadable files, of which there were no more than forecast | Held |
| An upgrade from 1bebff9, used while its names are filled in | 2 | The tree equals the record, and no call fails | Held |
| After that, one set restored from before the upgrade | 2 | As for a restore | Held |

One salvage failed our check that `status` is clean once the unreadable files are deleted. Timed by itself, that takes 7 s, as with 1bebff9.
A third ran out of time, because it read the unreadable files in turn, and each takes over 20 s to give `EIO`.

These staged cases held too:

- A restored set that starts alone, or is full. One backup restored six times. The newest folders put back after a mend.
- A set that is lost whole, and sets that go back to before a third was added.
- A paused writer whose set is restored, written to and restarted in turn. It got `EIO` from `read`, `stat`, `write` and `sendfile`.
- `backup open` and copies of all twelve servers beside two appenders, which lost no write and got no error.
- An old volume with 3,000 links to one file and a tree 600 deep, renamed and removed while it was filled in.
- A mount paused amid moves and links through nine restores.

## What broke

| Finding | Outcome |
|---|---|
| Folders of format 9 whose sets were from different times were admitted with no mend, since they had no marks. Removing old names then deleted live files. 1bebff9 had refused where its tallies showed the restore | Fixed: such sets are mended once. A first fix compared the old tallies, which miss backups from a moment apart. Old names have no stamps, so a moved directory may get its old name back |
| By reading: a mend with no room passed over a wrong pointer, and its set was admitted | Fixed: the mend fails |
| A mend left files without a name if others could enter `/lost+found` | Fixed: it makes another |
| The runbook said that three servers of the other set end `unsure`, and that it takes a restart of all six. It is four, and five | Corrected |

After the last of these fixes we repeated both cases of the first row, an upgrade, a restore and a run of nine faults. All held.

Not checked: hung disks, alerts, machines reverted with their memory, formats 7 and 8, and volumes of over a few thousand files.
