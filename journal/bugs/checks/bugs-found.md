# Bugs that the checks found

Every bug that they caught.

## With the simulator

The simulator first ran a few minutes after the client and server first compiled. 8 of its first 300 seeds
failed, one of them through its own fault. These are the bugs that it found in them, worst first.

A seed replays exactly only on the code that it failed on, which is the parent of the commit named. So most
causes were read from a trace, and the evidence for a fix is that the kind of failure has gone from later runs.
[The simulator's own page](../../decisions/simulator.md) says which bugs were put back in and caught again.

### Lost data

All four are one mistake in four shapes: repair gave up a copy that was still needed, or counted one that
was not there. Each left a saved version on three servers, so the inode could never be read again. Each
needed a barrier, a laggard and a lost disk at once, all within the fault budget.

**Repair to a barrier spoiled the fifth copy of what came before** (seeds 54 and 200, fixed in 39bf5b9).
A barrier was on four servers. A fifth, which held the saved version under it, marked its copy partial so
as to copy the barrier. That left the saved version on four, and then one of them lost its disk. A server
that has the barrier's `prev` now fetches the barrier and applies it in one step. We considered never
repairing to a barrier at all, which is simpler, but then five servers can be stuck for want of a version
that only one of them has applied.

**A barrier was counted before it was synced** (seed 7509, fixed in a159e19). A laggard saw a barrier on
four servers, learned it, and so called it saved. One of the four had a slow disk and had only logged it.
That one lost power and another lost its disk. Grants showed only what was synced, but the answer to
`Inspect` did not. Our first fix hid the unsynced barrier's head and still counted its stamp; the same seed
failed again.

**Repair to an older barrier spoiled a newer one** (seed 47592, fixed in e63c0dc). A server held barrier B2,
which repeats B1. It heard that B1 was saved, found that it did not have B1, and marked its copy partial. A
later barrier now counts as having the target, and that is checked again in the step that marks the copy.
This failed once in 100,000 seeds.

**A learned barrier was called saved before it was synced** (seed 216183). A laggard took a barrier from four servers, and
at once told `Inspect` that it was saved. A peer believed it, applied the barrier and dropped its whole data. Then the
laggard lost power, and another server its disk. Until that sync, a server now calls its copy partial and gives no copies.
This is a sibling of seed 7509, whose fix we had thought covered it. It came after two clean runs of 100,000 seeds,
in the next 100,000, so there may be more of this kind. A review of the fix found one by reading: repair believed a partial
copy that called a version saved. That is fixed too, but no seed has shown it.

### Wrong answers

**A rename was carried out in one directory and dropped in the other** (seed 1093, fixed in 39bf5b9). Its
decider was a new directory whose birth was committed but not yet resolved. A server took the rename for
abandoned and asked the decider, which said "not committed" but raised no fence, since it was not alive
yet. The commit had been waiting behind the birth, and went through afterwards.

**An exchange succeeded and did nothing** (seed 28219, fixed in fa2164c). It looked its two names up while
another exchange ran, saw one inode under both, and so had nothing to do. It did look again to be sure, and
a second exchange showed it the same. Two equal looks prove nothing about a moment in between. It now
confirms both names with a transaction that changes nothing. Refusals that come out of a transaction
(`ENOTEMPTY`, `EINVAL`) are still confirmed only by looking again; no seed has caught that.

**An open file was deleted** (seed 9515, fixed in a159e19). Servers delete what has no name at two looks
2.5 s apart. The first look saw the file unborn and the second saw it unlinked. In between it had been
born, opened and unlinked, and the open had not been reported yet.

**`EINVAL` for a move into a removed directory** (seeds 2212, 4854 and 4939, fixed in 6def7c7). The loop check
followed the parent that the removed directory still named. The right error is `ENOENT`.

**`ENOSPC` for ever from disks with room** (seed 76763, fixed in e63c0dc). A client was welcomed at a moment
when a disk was full. The room came back before the server's next tick, which so saw no change to report.
What was last told is now kept for each session.

### Refusals and hangs

**With two servers down, names that were being changed could not be read** (seeds 401, 738, 882 and seven
more in 5,000, fixed in 6def7c7). Getting past an intent took two writes. So a file that had just been
created, and acknowledged, was unreadable for the whole outage. This was a gap in the protocol, not in the
code. A look now reads the deciders and goes by what they say.

**A handoff held everybody up for 3 s** (seeds 3304, 3305, 4991 and 7171, fixed in fa2164c). A holder
releases right behind its last record. One member had parked that record, and once the grant was gone could
never accept it. With another server down, the holder waited for that fifth answer until its timeout, and
sat on its next grants meanwhile. The server now says so when the release arrives.

**A laggard was told only once to catch up** (seed 97744, fixed in 5cfefa9). It was repairing to an older version
just then, and ignored the news. With one server down, the writer waited for a fifth that never came. It now
repeats itself every 100 ms.

**Two `per-op` clients passed a lock back and forth for ever** (seeds 19 and 178, fixed in 39bf5b9). Each had
a call that had once met an intent. A recalled holder does not keep the lock for such a call, so each wrote
its mark and let go without trying it again. Being blocked now lasts for one tenure.

**Renames under `per-op` took over a second** (seeds 25822 and 26151, eased in a159e19). With nine or twelve
tasks on three names, every step of every transaction paid for three records, and a rename that loses a race
starts again. Only the commit is marked now. That is a fairer yardstick too. A rename could still lose any
number of races, until [renames over one name took turns](../../experiments/stalls.md).

**A recall outlived its server** (seed 217720). One server recalled a combiner, which fixed the last call of its turn, and
then that server crashed. With no recall left the combiner never let go, and with the cutoff still set it ran no new
update. Stats and lookups went on, which hid it. The cutoff now goes with the last recall.

**A repair waited for a lost server** (seeds 339511 and 382307, at 71c2f47). With one server out, a write needs a laggard
to catch up, and the laggard first asked all five peers. In both seeds the lost one had just restarted, in the second only
2 ms after its crash, so it answered pings and gave no welcome for 2 s. Both calls passed 1 s; neither gave a wrong answer.
A repair now goes on once four peers agree, and the healer does not ask a peer that is the only one missing.
[stalls](../../experiments/stalls.md) has the options.

**A yield crossed a revocation, and the client waited in a queue that it had left** (seeds 41045527 and 41057065, at 91e4aa4). A client with
too few grants yields them, and the server puts it back in the queue. Here a partition had let its lease run out, so the server had revoked the
grant and forgotten the request before the yield came. The client ignored the revocation of a grant that it no longer held, and never asked again.
With two such servers it could not write, though every fault was over. While every call failed after 20 s, which a storm allows, this could not
be seen; [longer patience](../../decisions/overload.md) made it a hang. The client now remembers what it yielded, and asks again if that is revoked.

**A healthy client was thrown out as deaf** (seed 42020232, at 8a74937). It was recalled during a takeover that needed a slow disk. Since timeouts
grow with the lag, the takeover's two steps could together outlast the 7 s for which servers wait, and three of them ended its session. Its calls
were refused at once. A client now lets go 6 s after a recall, whatever it is doing.

**A `per-op` update waited a second for a paused server** (seed 51067694, at d0dbde1). A call that is held up makes its client ping early. But between its
update and its unlock a `per-op` call is in neither the queue nor a record, so nothing counted it. Its last record had only five members, one of them paused, and that
was noticed only after two ordinary pings.

**Disks that hung held a call for 100 s.** We found this by reading, while we blamed those two seeds on the longer patience. See [overload](../../decisions/overload.md).

### Healing that never finished

**A deleted inode began a second history** (seeds 4388 and 16465, fixed in 15efae8 and fa2164c). Once its
tombstone is erased, an inode looks unborn. A `per-op` mark, a receipt or a late reap then wrote record 1
again, beside a server with an old copy at record 2, and neither side could be repaired to the other.
Nothing but a birth is now written to an inode with no records.

**An inode was born twice** (seed 58578, fixed in 5cfefa9). A client paused for 8 s in the middle of a create.
The servers aborted it and erased the newborn, all but one of them. The client woke, found its transaction
fenced, and tried again with the same id. A second try at a birth now takes a new id.

**A stray barrier kept a tombstone for ever** (seed 71659, fixed in 5cfefa9). The fix for seed 47592 caused this:
a server with a later barrier no longer counted as behind, so it took no tombstone, and as it still saw others
ahead of it, it started no takeover either.

**A barrier on all six kept a tombstone for ever** (seed 42156161, at c22af42). A takeover repeated a deletion just as five servers heard that it was
saved. They waited for the sixth to have the tombstone. That one repaired to the barrier, which it had already, and nobody saves a barrier on a deleted
inode. Repair now prefers a saved tombstone to any barrier.

**A tombstone never got its fifth copy** (seed 296, fixed in 39bf5b9). It was a barrier on four. The other two
servers had no trace of the inode, and so saw no reason to take a tombstone.

**A server said for ever that it was behind** (seeds 140 and 1208, fixed in 39bf5b9). A sweep's repair failed
and left the inode on the list. The server then caught up by other means, and nothing looked at it again.

### Homes and read leases

**A mount kept seeing a set-user-id bit that a write had dropped** (seed 67 and eight more of the first 365 runs about leases). A write does not recall the stable part, so a file
with a set-id bit is never leased that way. But the home judged its latest state, and sent the state from before the entries in flight. If one of those entries dropped the bit, the mount got a lease on
the old mode, which nothing recalled. The home now judges the copy that it sends. The planted bug `lease-07-lease-a-set-id-bit-that-is-being-dropped` puts the fault back.

**A new client's first call went to the wrong home, or took the lock itself** (seeds 7, 156 and 234 of the same runs). The client used whichever server had answered first. If the inode's home held the lock for writing, that server
then took it away, which recalled every other client's lease. If no pong had come yet, the client took a shared lock and kept it, so its death held a writer up for 2 s instead of 0.6 s.
A new client now waits up to 0.1 s for the first server in line.

**A create used up thousands of inode numbers** (seed 703, and five more of the first 5,000). A home that cannot reach its peers declines a call, and the client took every declined write for one
that might have run. A creation in doubt is refused on a blank inode, so the create drew a new id, which went to the same home at once. A home now says whether it has tried the write. With that taken out again, five of the six seeds
failed. A creator has since come to lock its new inode itself, so creations seldom pass a home, and no planted bug stands for this fault.

**A home kept for ever what only dead clients had leased.** We found this by reading. The record of a lease went only when it was recalled, so an inode that never changed stayed locked and cached
until the home's memory was full. A home now drops such records when the inode has gone unused for five minutes. `lease_costs.rs` has a test for this fault, and one for the new client.

Reading also found two faults in counting memory, which have no test. A home did not subtract a cache that it dropped with a lost quorum, and a hostile home could give a client
leases on names whose values had any size.

### A home took a lock back from the client that it had advised to take it

Found by `lock_moves.rs`, once every create left a resolve to be forwarded in the background. The client's requests for the lock reached the other five servers before its last forwarded
request reached the home. The home gave the lock up, asked for it again to run that request, and then gave no advice for a second. It now hands such a request back.

### A salvage made a sound stripe unreadable

Seed 31 of the script in which a server's credential lies about its peers. The lies stopped the set while a recovery entry was on three servers, and had a fourth rejected. The salvage
committed the entry, as it does any that may have been acknowledged, and so left three fragments of its stripe. But each holder of a recovery entry has the whole stripes, so such an entry is now left for the next recovery.
One that only one or two kept stores hold is still committed, since a recovery with four servers could miss it. The salvage then warns of stripes that it cannot decode.

That fix was too narrow: 7 of 600 seeds still failed. In each, a write that was never acknowledged was on two or three stores, and the lies had left fewer than four
counting as complete. The salvage committed it, and its stripe lost the bytes that were there before. In seed 499 two stores have the write and one complete store lacks it, which is just how
an acknowledged write looks after three disks have gone back. So no rule can tell the two apart, and the script was wrong to expect it. Only the operator knows, and can now say so with `--right-folders`.
The script does that and keeps all its checks. A second script salvages without it, and demands only that every name stays and no byte is wrong.
Decoding small entries from their extra fragments would save some of these writes unaided. It needs another step in the salvage, would not save seed 499's, and is not built.

### A store that was restored twice never caught up

Seed 204856. A disk lost its last syncs, too few for any peer to notice, and served on. It was then restored to a snapshot that had those syncs. So it had diverged, no peer had voted with its
history, and it waited for an operator although it was the only store with a fault. Nothing was lost. The superblocks look the same when five disks have gone back a little and the sixth is right,
but those five servers must have restarted. We let a diverged store also catch up if three peers were still in the run that it remembered. [One rule](../../decisions/diverged-stores.md) has since replaced that case and two others.

A review of that rule, and of the one for a new set, found three ways for a right folder to be overwritten. Each now has a test in `peering.rs`.

- A right folder came back among five rebuilt peers. It noted the runs of three that had never met its stand-in, heard from a fourth that it had diverged, and took the three for peers that had run on. A peer that has been rebuilt since the store knew it does not count.
- A peer that had never served made up the two agreeing peers together with a rebuilt one.
- A diverged store stopped noting its peers' generations until it had caught up, although it voted meanwhile. If all five had gone back in that time, it would have caught up from them. It now notes them again as soon as it may vote.

### A repair of a copy in quarantine stopped the server

Seed 21733. A hostile client gave two servers a committed entry that the other four had no trace of, so such a copy went into quarantine. Then the peers prepared an entry, and had committed none.
That does not end a quarantine, but repair went ahead all the same, and left a copy that was both whole and in quarantine. Such a copy passes for one that a salvage has written off, so the next
log entry erased it, found its predecessor gone, and tripped an assertion. Repair now leaves a copy in quarantine alone until the peers have decided a version.

### Garbage collection waited to catch up with a copy that counts for nothing

Seed 89684. A writer died when it had told only one server of a commit, and that server had lost data and did not vote. Each of the other five saw a peer that was ahead, and so chose to catch up instead
of settling the entry. But catching up ignores a peer that does not vote, so the entry stayed prepared for as long as that store stayed old. Nothing was lost. Both steps now look only at whole copies.

### Failures that were the checks' own

- **A relay outlives its client** (seed 4553, 15efae8). A client crashed with a write waiting at the combiner.
  Others read the file without it, and 14 ms later it ran. This is a price of relaying: a write under the
  client's own lock is fenced by the next holder, and a relayed one is not. So the check was not simply wrong. We narrowed
  the promise, in `docs/guarantees.md`. An independent review found the new check too loose, for it excused every call of the
  dead client, by that client's own deadline. It was cut down to calls on an inode with a relay, and to 2.5 s at most. A second
  review found that this still excused a call for another's relay, for an intent, and for a relay that had been answered. Now
  only the call's own write or commit counts, while it is unanswered.
- **A retry on a deleted inode** (seeds 76838 and 81540, e63c0dc). A server died during an update of an inode
  that had been deleted long before. The retry had no receipt to go by and failed as unknown, in a run where
  nothing may fail. Such an ending is now judged as `Gone`: the inode must have had no name, must not have
  been open, and must not have changed.
- **The search gave up on a sound history** (seed 41004640, at 91e4aa4). Twelve writes and appends of crashed clients overlapped. The search
  first guessed that the earliest had not happened, and spent its 2,000,000 states on orders of the rest. With ten times as many it found an order.
  After giving up it now tries the orders in which at most one, two and up to six such calls take effect in a row. Each must satisfy the same
  rules, and if none does, the seed fails as before.
- **`fsck` was given 2 s to see what a vanished client left** (c4f8190). Servers settle a pending record only after 2.5 s,
  so that case waits 15.
- **A wake-up at the end of time** (seed 4, a6bc1f4) overflowed in the simulated clock and came at once.

## With the models

[model-check.md](../../experiments/model-check.md) has the faults in the first rules. One more was in the code.

**An exchange could give way to itself for ever.** An exchange of two directories is two moves in one transaction, and
each walks up from its new parent. Say that it has looked both names up, and two other moves then put the first
directory's old parent inside that directory. The second walk meets the transaction's own intent, takes it for somebody
else's move, withdraws, and tries the same plan again. It never reaches the step that would show the name to be out of
date. Nothing was damaged, but the call never returned. The simulator had not found it.

It was noticed while the model of names was changed to the walk. The search confirmed it in 21 steps with three clients,
and `an_exchange_that_two_other_moves_have_overtaken_ends` failed on the real client. An exchange that meets its own move
now looks its names up again.

## With real processes

These were found by a model that had not written the code, on one machine with 32 cores and load averages of 50 to 130.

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
and 0 of 80 after. What remains is in [docs/guarantees.md](../../../docs/guarantees.md): parked records last 4 s.

### One rename had several winners

The load generator once saw two winners in a race to rename one file to one new name, and its check was then
[changed](../../experiments/load-generator.md) to give each racer a name of its own. On review, the first check was right. POSIX lets a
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

A move was changed to wait out the loans first, and the guard has since gone altogether. After the first of those
changes the same tries took 0.16 to 0.21 s. That flatters it,
since those loans happened to be near their end; the point is that the waits now overlap.

That was not all. The next runs still had calls of 1.25 s on a quiet disk, because the checker's directories often rest
for a second between moves, which was enough to be lent again, and a kernel runs its renames one at a time. A directory
that has been seen to move is now not lent for 30 s. The slowest call of the one run after that took 0.68 s. Waits for
different directories can still add up on one machine.

### With two servers down, one stat stalled a mount

The [audit](../../experiments/independent-checks.md#earlier-code) saw two failed reads among 45,000, and two mounts that said that no server answered.
We first guessed at a starved machine or a flood of messages. But both mounts had been moving the same pair of directories when the servers
died. A look past an intent repeats until two rounds agree, and the supposed change took its `ctime` from the clock, so they
never did. The rounds came from the cache, so the loop never went back to its sockets. The simulator takes this path, but
its clock does not move while a client computes. The supposed `ctime` now comes from the transaction.

### `fsck` took a moving directory for a broken one

A directory's head and its name are read at different moments. One that was renamed back and forth looked wrongly parented in
every census of a 2 s wait, and that false alarm kept `fsck` from its second pass, which would have found a real fault.
`renames_under_way_are_no_fault_and_hide_none` caught it on a busy machine. The place of a directory that has just changed
is now left unjudged, like its counts.

### Two clients passed a lock to and fro, and ran nothing

Seed 7212885, one of 20,000. A recalled holder runs a batch of its calls, and cuts off at the first one that does not fit.
It took the queue to be in order of arrival, but a write that came back from a paused combiner stood behind two younger
reads of 1 MiB. So the cutoff fell at the oldest call, and nothing was owed. Two clients in that state took some 120 turns
each in half a second. The calls are now sorted first.

### An old size displaced a fresh one in the kernel

Permits for hot files let `lseek` and `sendfile` see an old size. An independent review showed it, and
[files no longer get permits](../../decisions/permits.md#files-had-permits-too-and-that-was-wrong).

### A takeover waited for members that it did not have

Seed 1010181, one of 100,000. A barrier went to four members, and one of them died. Two grants had come since, so the holder
still counted five live servers, and waited 3 s for a fourth acceptance. It now counts only those that can take the barrier.

### A fast writer used up a full disk's reserve

`full_disks_give_enospc_and_deleting_makes_room` failed once: a reader's `stat` of the top directory gave `EIO`. Servers told
clients of a full disk only every 100 ms. On disks of 64 MiB one writer ate 3 to 5 MiB of the 8 in reserve meanwhile, and below 2
a server logs nothing, not even a takeover. We could not make the test fail again, so that last step is inferred. Servers now
tell at once, and in six tries the reserve stayed whole.

### On Linux 7.3, a stat during a truncate showed an old size

Three of the audit's 96 runs broke linearizability, on machines with a newer kernel than we had used. While any thread of the same
mount is in `ftruncate` or `fallocate`, that kernel shows its own old size in place of our answer; 6.18 does not. A `stat` was made to
wait for such a call, and look again. That shrank the gap from the length of the call to the kernel's own delays at its two
ends, and 2 of 96 runs still failed. [Raising the kernel's size](../mount/sizes.md) has since replaced the wait.

### A clean restart could end in a repair

A test that demands no repairs after `dev down` and `dev up` failed once in a whole run, and twice in about 90 more on a busy machine. The news that a record is saved gets no sync of its
own, and a server left at once on `SIGTERM`, so all six came back with the top directory's last record pending. When four of them were ready before the other two, it was taken over
on those four, and a late one repaired to the barrier. Nothing was lost. A server that is told to stop now syncs that news first, for 0.2 s at most, and 300 runs passed.
A server could still stop before it had read the news, which led to the next bug.

### A salvage lost a file that all six folders had

Two salvage tests each failed once, on a file that was written just before the servers were stopped and their folders copied. We could repeat it for all 20 files by killing the servers instead.
The copies held the write only as a prepared entry. After the restart, garbage collection ran a recovery, though all six servers had the entry, and a recovery writes the stripes again under
a new version. When three copies were put back, their fragments belonged to no version of the file, and three were left. There were two faults:

- Garbage collection forced a recovery that nothing called for. If five servers are in sync, it now only takes the lock and announces the commit.
- A home announces commits with its next ping, and a stopping server did not wait for that. It now waits, for a second at most, until it has no prepared entry left.
  Having the home announce at once would not do, because its peers are stopping too, and may be gone by then.

A copy that is taken after a crash can still lose its prepared entries, if the file changes again or a recovery runs with fewer than five servers. The forecast counts such files.

### A read beyond the end of a file became its size

The histories test failed once, in seed 2 of its rounds for leases, at a load of 75. While another mount cut a file from 2 bytes to none, `sendfile` sent 1. The file had been 1 byte long
35 ms earlier, which suggested a stale size, and that was a coincidence. Another process on the same mount had just tried to read at offset 1, and had got nothing.

The mount took the place where any short read stopped for the kernel's new size. That was wrong twice over: the kernel lowers its size only after a read for the page cache, and an empty read
shows only that the file ends *at or before* its offset. The mistake was harmless until the reply to a lookup of a changing file began to repeat "the size that the kernel has", to save a request. A third
process's `open` made such a lookup, and so gave the kernel the size 1. That order of events is inferred from the history, which does not show the kernel's requests.

With a read at offset 1,000 of a file of 10 or 11 bytes, and then a lookup, the kernel's size was wrong in 200 rounds of 200. Beside four threads that did both, `sendfile` sent a wrong length in 114 to 124 rounds of 200,
and no truncation had to be under way. Both tests are in `posix::stale_copies`, and now give 0. The mount now ignores a short direct read. A short read for the page cache lowers only the mount's lower bounds on the
kernel's size, and never sets the size that a lookup repeats. No directed test had combined a read beyond the end with a lookup, and `stat` and `read` do not use the kernel's size.

### An append after a truncation gave the kernel a size that the file never had

Seed 313 of the same rounds, after that fix. A file of 1 byte was cut to none by another mount, and then got 1 byte appended by this mount. A `sendfile` here, whose `open` had overlapped both calls, sent 2 bytes.
The kernel sends an append with its own size as the offset, and afterwards extends its size to that offset plus the length, wherever the bytes have landed. No reply can prevent that. We found three faults of our own around it, and
the history does not show which of them was at work.

- The mount left the false size in the kernel until the next `open` or `stat`. It now starts a correction whenever an append lands below the kernel's offset. The directed test never saw the true size before.
- The mount recorded the false size as the one for lookups to repeat. It now records where the bytes really end.
- An `open` compared the file's size with a bound on the kernel's size that it had read *before* its `stat`, and so missed an append that finished meanwhile. It now reads the bound afterwards.

The last two are fixed by reasoning alone. **A window remains,** from the append's reply until the correction, which needs the inode's lock that the appender holds. Holding a short page read back until then would not close
it, because a cached page causes no request, and the next write would wait for that page while it held the lock. `docs/guarantees.md` now states the window.

We then read the kernel's code for a way to close the window, and found none.

| Idea | Why not |
|---|---|
| Another reply to the append | `fuse_direct_write_iter` sets the size from its own offset and the reply's length. It repeats no write, so an error or a short length reaches the program |
| Lower the size before the reply | The offset has been taken already, and the size becomes that offset plus the length whatever it was meanwhile |
| Drop the cached pages before the reply, and hold page reads back until the correction | `filemap_splice_read` reads the size *after* it has taken its pages. A `sendfile` that is preempted between the two needs nothing more from the mount |
| Keep `sendfile` out of the page cache | Only the program can, with `O_DIRECT`. A kernel patch does so for every file that FUSE opens for direct I/O, and will close the window. Our Linux 7.3.0 lacks it |

The same sum is too *small* after another mount has extended the file. A file of 1 byte grew to 4 elsewhere and got 1 byte appended here, and `sendfile` sent the first 2. No run had shown that, and it is within close-to-open.
The test's model now allows both sums, and only after a resize by another mount and then an append by this one, both since the `open`. Ten wrong histories in `examples.rs` mark the edges.

### A stalled waiter held a lock that the model did not know of

Seed 4 of the same rounds, at a load of 100. A `flock` got `EAGAIN` while nobody seemed to hold the lock. An unlock had just handed it to a waiter whose mount was then stopped for 8 s, so the servers revoked it again, and the waiter woke to `EINTR`.
`docs/guarantees.md` says that a stalled waiter may keep the others out, and the model did not allow it. It now does, if the wait lasts until its mount may have lost its locks.

## By reading

A model that had written none of the code read all of it, and tried what looked doubtful. Nothing lost data.

- **A file that has only just been opened is kept for less than 6 s.** The servers hear of an open with the next ping, and reap
  after 2.5 s. One mount opened a file, another removed it, and the first was at once paused for 4.5 s. Its next read got `ESTALE`
  in one try of three, and in neither of two in which the file had been open for a second. To close the gap, every open would
  cost messages, or every deleted file would keep its room for over twice as long. We did neither, and
  [docs/guarantees.md](../../../docs/guarantees.md) now names the edge.
- **`status` called a volume unavailable** between `volume add-set` and the start of the new servers, though a set that is not
  open holds no files. Only open sets now decide how the volume is.
- **`bench --warm-up` panicked** on a number that overflowed the clock.
- **The promises said that only writes of 64 KiB go without a spare.** The rule counts stripes, and 16 of those can be touched by
  a little over 56 KiB.
- **`./quickstart` accepted Rust 1.89,** but the code uses `if let` guards, which came with 1.95.

Running the README as an ordinary user, after root had, showed three more. Root passes every permission check, which had hidden the first.

- **A directory's old permissions could let a user in, or keep one out.** Two of forty new mounts got `EACCES` on their first open.
  A call-in voids an answer whose caller has not woken yet, and the kernel then checks by what it had before: for the root of a new
  mount, mode 0. It is as wrong after a `chmod` on another machine. With a caller that wakes late, 130 to 167 of 300 checks passed
  after `chmod 0` had returned. Attributes are now lent only once the kernel has had the same permissions for 0.1 s.
- **`dev up` wrote to the top directory at every start,** to give it to its user. A server that was a moment late missed that
  write and repaired it, which failed a test that demands no repairs after a clean restart. Of 60 restarts as such a user, 17 ended
  in a repair. It now writes only if the directory is root's, and none of 60 did.
- **Root's cluster in the usual folder** stopped the next user with a complaint about a credential. The error now says what to do.

Two tests were wrong, which showed on a busy machine. One took a killed server's port to be closed while the process was still
ending. One looked for a refusal in server 0's log, though the client had given up before it reached that server.

A review of the changes that followed found three more.

- **A `stat` of a hot file could take back another thread's write.** Its second look was answered from its lookup, and the kernel
  took that for the newest size and cut its page cache to it. One thread grew a file, mapped the new page and stored into it, while
  three called `stat`. In 1,079 rounds it got `SIGBUS` 11 times, and 33 stores were lost although `msync` had succeeded. What a lookup
  saw is now void once any other answer has told the kernel of that file.
- **A mount that got `SIGTERM` failed its calls after 0.1 s,** and a write landed after its `EIO`. It dropped its tasks on the way out,
  and each answered the kernel before the [mourner](../../decisions/dead-relays.md) could hold it. They are now left unanswered.
- **A dead holder and then a paused combiner held a waiter for up to 9.7 s,** in 200 simulated runs. The second that it had spent in the
  lock's queue passed for an [overload](../../decisions/overload.md), so it stayed with the silent combiner and then paused for up to as long again.
  That pause is now at most 1 s in a set without lag, and no run takes 7 s. We first tried to count only the time spent with combiners. That
  gave 4.0 s, but made the heaviest overload test fail with 11 seeds of 12.

### Two mounts held one `flock`

The third audit saw it as a set came back from having two servers down. An unlock that fails is tried again every second, unless its
owner has locked the file again. But a lock that was still on its way did not count, so the old unlock could land right behind it, and the
next machine got the lock too. The bug was as old as file locks, and the auditing model's directed test hit it on 356 files of 360. A lock and
such a retry now take turns.

### A test for a file lock met its own program's lock

Seeds 17345, 26585, 34268, 71404 and 76721, in the first 15,009 runs with [file locks](../../decisions/file-locks.md). A test for a lock looked up its program's token and then waited for the
inode. If another thread took the program's first lock meanwhile, that lock had a new token, and the test reported it as a conflict. A test now holds its
program's turn, as a lock does.

Five other seeds in that batch, such as 57612, were the reference's fault. A client died in a lock that had been saved, and another had seen that lock before the death. The
reference now lets others see exactly the bytes and mode that such a call asked for.

### A takeover waited 3 s for a promise that it did not need

Seed 3678. A server came back from a partition, and its combiner began a takeover. Five promised, and the sixth had just begun a repair and
never would. The short wait for such a straggler had been made to follow the lag, and pongs that the partition had held up made that 3 s. It is
fixed at 0.3 s again. Two batches of 100,000 seeds had passed on that code, so bugs of this rarity are probably left.

### A late reap deleted an open file

Seed 60020085, in the fourth audit. On full disks a create took 3.7 s, and a server that saw the inode unborn twice took it for abandoned. Its question to the others then waited
2 s for a stuck disk. Meanwhile the file was born, opened and unlinked, and the reap, which asked only whether it had a name, deleted it under its holder. We had once made the two
*looks* agree on which kind of lack they saw, and forgotten that the reap itself comes later still. It now says whether the inode had been born. No file with a name was at risk.

We then read the other chores for the same fault, and found it once more. A server that had seen a client silent for 6 s could free *all* its file locks a moment later, including one that the client
had come back and taken meanwhile. Each lock now has a serial, and the chore frees nothing if it meets a later one. We never saw this happen, and its test stages the late chore by hand.

### An `rmdir` whose outcome was deleted with its directory

Seeds 61914 and 88938, of the first 100,000 with homes. A client was cut off for five seconds while the commit of its `rmdir` was on its way. The primary was the doomed directory itself, whose id
came last. Another client removed that directory and garbage collection deleted it, so the first client could not learn its outcome, and reported `EIO`. Forwarding had widened the window, since a
request is in doubt from the moment that it is sent. A directory that loses its name is no longer chosen as the primary, which costs no step.

### A read that starved under `per-op`

Seed 37810. A read asked for its data, a later call ran meanwhile, and that call's unlock cancelled the fetch, again and again. The unlock now waits for the fetch.

### A read-only mount that no home would recover for

Found by a test of real processes. To keep a half-connected home from recovering an inode on four servers, we had it decline such reads. With two servers really down, all four homes declined, and a
read-only mount cannot recover by itself. Without the refusal, calls took 2.4 s beside a cut link. So a request now says whether its client reaches five servers, and only then is it declined.

### A replace that had been aborted returned success

Seeds 4229, 5373, 5672, 6983 and 7054 of the runs about contended names. The directory voted, and the client was paused before its victim's vote ran. Another client aborted the attempt and replaced the name, and
the victim was deleted. The first client then found its victim gone, took that for a vote (rule 6), and returned success for a rename that never happened. It now asks the directory how the attempt ended.

### A deaf reader sent its read to the second home

Found by `recalls.rs`. A client that heard nothing suspected the home before it counted itself as cut off, which takes a second. Its read still reached the next server, which took the lock and so ended everybody's leases.
A client now turns to another home only if it has heard some server well after the usual one fell silent.

### A deleted file that three rolled-back stores bring back

Beyond the fault budget, in `play_unnoticed_rollback`. The old folders had a file whose birth was still an intent, and the others had deleted and forgotten it. Recovery brought that intent back. A create's record stays in its vote slot until the slot
is used again, so garbage collection took the intent for committed, and left a file with a link and no name. Nothing is lost, and `fsck` reports the file. It happened in 16 of 4,000 runs of that script.

**We changed the test, and not the system.** A first entry on three servers is just what a creator leaves if it dies after three sends, and a recovery that hears four or five servers must keep such an entry. Nor can the directory tell
that the file has been deleted: a rename takes the name away without asking the file. The promise beyond the budget is to destroy nothing, and nothing is destroyed. The script also forges the superblocks of folders that are
many seconds old. A real rollback goes unnoticed only within half a second, and a file is not deleted until 2.5 s after its last name has gone.

The script now works out from the folders which inodes can come back: those that the right folders have forgotten, and whose first entry is still prepared in all three old ones. Only these may end without a name, and their six copies must still agree.
There were such inodes in 218 of the 4,000 runs, and all 4,000 pass.

### A right history that the search could not order

Seed 1646 of the runs about contended names. Two servers were down, and held up twenty changes for over a second. A `stat` meanwhile showed two of them, both links. The search tried the changes in the order of their ends, so it had
put in a replace before it came to the links, and then gave up among the orders of all the rest. A narrower search now also limits how many calls in a row may pass one that ended earlier, and finds an order in 666 states.

### A planted bug that was no longer caught

`lease-02-keep-the-later-deadline` needs a home with a long session lease. Its script cut the home off once to get one, and a home has since learned to take one late pong for a hiccup. The script now holds up
pings and pongs in turn, and 18 of 1,000 seeds catch the bug, where none of 20,000 had.

### A planted bug that a later rule hid

`lease-02-lease-after-the-lock-term` needs a read that waits for a log entry, while the home hands the lock over. A home has since learned to lease nothing for a second after a handoff, which is meant to save recalls, and
which hid the bug from every seed. With disks that hang for longer, the bug still gives a stale mode. A staged test now does that.

### Not fixed: two seeds of the runs about contended names

- **7692.** With two sets and no fault, a client aborted a transaction that was 2 ms old. Probably a read met the intent before its client had connected to the decider's set, and so did not wait. The call tried again and succeeded.
- **5053.** Among six clients that lock for themselves, with exchanges and `chmod`, a replace took over 1 s while a server lost its disk. The cause has not been traced.

### A vote could lay an intent past the limit

Found by reading. A vote that takes its turn in a name's queue is let past the limit of 1,024 intents, because it removes its own place. A hostile client could send such a vote with another inode as its
decider, and so lay up to twice as many. The directory now refuses it.

### A rename away from a popular name could starve

Seed 1962 of the runs about contended names: among 38 clients that lock for themselves, an exchange of two popular names took over 1 s with no fault. Only a call that will take any victim can queue. One that moves or exchanges
what a popular name leads to must look the name up, and get its vote in before the name changes again, and its rank does not help with that. Among 39 replacers, a rename away from their name waited for about 90 and 110 replaces in two runs of nine,
the second time until they had all finished. Such a call now [holds its names](../../decisions/holding-names.md) before it looks them up.

### A create failed when its home died and its directory was then removed

Seed 10243, once births could run at the home. The next home could not say whether the birth had run, so the client aborted its attempt, and asked the directory for the record. An `rmdir` came in between, and a removed
directory cannot tell. But the client's own resolve had found the intent still there, which proves that nobody had committed it. A resolve now says so.

### A client that was still connecting took its set for short of servers

Seeds 54178 and 77998: such a client met an intent, did not wait for it, and so aborted a live transaction. Seed 31323: another was cut off with four of six sessions open, and its call failed a second sooner than that of a
client with all six. A first connection now gets the second that an open one gets, before its server counts as down.

### An interrupted wait for a file lock left its place in the queue

Seed 2790, with two servers down. A waiter had had no news for four seconds, and so gave its place up for the servers to revoke. It had also been interrupted, and returned that at once. When the set came back, the place was granted
the lock, and another program was refused on behalf of a call that had returned 17 s before. Such a waiter now removes its place before it returns, and fails if it cannot.

### Two blocked reads kept out the resolve that they waited for

Seed 714067, with no fault at all. A new file still had its intent, and two reads of 1 MiB waited at its home for the creator's resolve. A third reader kept recalling the home. A recalled holder runs
one batch of its oldest calls, and the two reads filled it each time, were blocked again, and so ended the turn. That went on for the second after which an intent's transaction is taken for dead. The
batch is now counted from the newest call that jumps the queue.

### A diverged store that never caught up

Two of those 100,000 seeds, at 332261e, end with a store that stays `Diverged`. Neither gave a wrong answer or lost data, but both needed an operator within the fault budget.

- **12659.** Server 4 loses one batch of its WAL unnoticed, and serves. It is then put back to a copy that has the batch. The superblocks now look just as they would if four other disks had gone back
  a little and this folder were the right one, so a lower threshold could overwrite a right folder. The set goes on with five.
- **93516.** Server 1 loses its last generation, and the only peer that remembers it is cut off. Server 1 rejoins and takes writes. Then server 4 is rolled back, and the witness returns and shows server 1 to have diverged.
  Each of the two now needs the other as a source, and calls fail until a salvage.

Both are mended by [a single rule for diverged stores](../../decisions/diverged-stores.md). The script that repeats 93516 under load then found a deadlock over entries in flight, which that page also has.

### Runs that outlasted the simulator's limit on steps

Seeds 20663 and 43730, at 0db1190. Two servers have lost their data while a third was behind, which is beyond the fault budget. Each call then fails after 20 to 45 s, as it should,
but the servers' own retries of recovery and repair took the run past 20 million steps. [Those retries now rest](../log/hopeless-retries.md), and the runs end after about 6 million.

Seeds 5000313 and 5001112 showed [a mend that one lying server could start](../restores/restart-forgets-a-mend-without-room.md).

### A create gave up while two of its connections were being made again

Seed 922. A recovery dropped the birth, but two stores kept its receipt, so its outcome was in doubt. The driver can settle that by asking, and skipped the question because two servers had been silent for a moment.
That shortcut is meant to spare a second wait after an outage. It now applies only if the doubt names servers that were down.

### Two right folders that were put back left a new inode undecided

Seed 968. An old folder's lack of an entry already counted as evidence, but not its lack of a whole inode, since a new disk lacks that too. It now counts if the folder is old only because another served in its place.
We first meant to count every old folder. That would have let two backups and a third silent loss drop an acknowledged birth.
