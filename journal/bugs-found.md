# Bugs that the checks found

## With real processes

These were found by a reviewer who had not written the code, on one machine with 32 cores and load averages of 50 to 130.

### Two servers down made a file unreadable

The first run of `four_servers_refuse_writes_and_give_a_cold_mount_what_was_being_written` got `EIO` for a file that was
being overwritten 300 kB at a time. An outside checker's scenario for the same promise had passed.

A new holder writes as soon as it has five grants, so its first record often has only five members. If two of those
die, three hold the record. It may have been saved, so a takeover cannot drop it, and a bulk record has no spare, so
three cannot decode it. The takeover waited for a dead server, though the missing cells were at hand: the sixth server
had been sent its share, and had parked it.

A promise now includes parked records. They lend their cells and count for nothing, so the rule for keeping a record is
unchanged. We did not try giving such records a spare, which would double the traffic of most bulk writes after a handoff.

With eight contended files and ten rounds of killing two servers, 19 of 80 cold reads did not finish within 4 s before,
and 0 of 80 after. What remains is in [docs/PROMISES.md](../docs/PROMISES.md): parked records last 4 s.

### One rename had several winners

The load generator once saw two winners in a race to rename one file to one new name, and its check was then
[changed](load-generator.md) to give each racer a name of its own. On review, the first check was right. POSIX lets a
rename do nothing only if both names lead to one file at the same moment, and here they never do. Six racers, up to
3 ms apart, for 1,000 laps:

| Laps with more than one winner | ext4 | Sixfold then |
|---|---|---|
| One new name for all | 0 | 248 |
| A new name each, or `RENAME_NOREPLACE` | 0 | 0 |

So workers that claim a job with `mv queue/job running/job` would have run it twice. The kernel looks up the old name,
then the new one, finds one inode under both, and returns success without sending the rename.

Answering the second lookup with `ESTALE` would make the kernel start again, but it swallows that error while it
revalidates a cached name. Giving a new node to every file that has moved would split the page cache and the FIFOs of
files that are in use. Neither was built. A file now gets a new node only if the same thread has just found it under a
name that it no longer has, and a directory whenever another machine has renamed it. The kernel then sends the rename,
which fails. `a_rename_of_one_name_to_one_other_has_one_winner` failed before, and passes now.

### Directory moves waited for each other's loans

With no fault at all, the outside checker saw a directory move take 1.21 s. A move waits up to 0.6 s for other kernels to
forget the directory's name, and it did so while it held the guard that puts all such moves in single file. Five mounts
that each moved a different directory, which a sixth kept looking up, took 2.46 to 2.59 s for the slowest, in five tries.

A move now waits out the loans first, and lays the guard afterwards. The same tries took 0.16 to 0.21 s. That flatters it,
since those loans happened to be near their end; the point is that the waits now overlap.

That was not all. The next runs still had calls of 1.25 s on a quiet disk, because the checker's directories often rest
for a second between moves, which was enough to be lent again, and a kernel runs its renames one at a time. A directory
that has been seen to move is now not lent for 30 s. The slowest call of the one run after that took 0.68 s. Waits for
different directories can still add up on one machine.
