# A dead mount's lock outlasted a split of the servers

While the servers could not reach each other, but mounts could write, no file lock or page lease ever lapsed.

**Found by** a model that read garbage collection's code for ways to break the promises, and showed it on real processes.

**How it showed.** Two servers were cut off from the other four, and every mount reached all six. A mount was killed, and its `flock` was still held 45 s later.

**Cause.** There were two. Only garbage collection let locks lapse, and that takes a server which reaches four peers. And a server that hears fewer takes the network
for down, and excuses its clients' silence for an hour.

**Fix.** A pong now says whether its server lacks peers. If fewer than five have them, a mount that a lock or a page lease keeps out inspects the file on each server,
applies garbage collection's rule to the answers, and commits the lapse. In its answer to a mount, a server excuses no silence for the time in which it has heard that mount steadily.
So a blackout still costs nobody a lock. The holder's side is unchanged, since it never counted on an excuse.

A `client` credential may now inspect one file, and ask for a lapse. It could always see an inspection that it carried for a repair, and write a lapse as the file's leader.

**Options.** We first meant the mount to carry signed inspections to a server, as it does for repairs. But that server could not commit the lapse, so the mount has to, and then nothing needs a signature.
Counting peers that are heard through mounts as in touch would have ended the excuse with no change to inspections. It also ends it for open files without names, which nobody is waiting for.
Asking after every refusal needs no field in the pong, but adds six messages to each turn at a busy lock.

**Cost.** None while the servers hear each other. In a split, each mount that is kept out asks six servers about that file, at most twice a second.

**What is left.** A mount that starts during the split waits 7 s from its start. A read-only mount cannot commit a lapse, so it waits until a writer wants the file. That is the known issue `readers-lock-fails-in-a-split-set`.
It cannot be trusted to lead a log, and no home can write meanwhile. Nor may it pass the lock without a commit, since the holder could come back and go on.
Deleted files' space comes back only after the split.

**Tests.** `a_dead_mounts_lock_or_page_lease_is_free_within_10_s_although_the_set_is_split`, which fails with the planted bug `leave-silent-holders-to-split-servers`, and `a_mount_that_two_servers_hear_keeps_its_lock_in_a_split_set`.

**What another model found in the fix.** During an upgrade, servers of 0.2.0 ended the session of a mount that asked them, and its calls got `EIO`. A mount now
asks only from level 3 on. That condition has no test, since no test runs the old program.
