# Stores without the lease were lost, and hung a truncation

Three bugs had one cause: `rival-stores`, `own-write-drops-stores-after-outage` and `ftruncate-after-outage-hangs-all-locks`.

**Found by** a model that tried the journal's admitted losses on real processes. The [first](rival-stores.md) was a known issue.

**How it showed.** Two servers were away for 8 s, and a file's only user stored into its mapping meanwhile. Its own later `write`, `chmod` or `rename`
dropped the store, in four of four files. After 14 s, its `ftruncate` hung for good instead, and so did every lock call on the mount.

**Cause.** A set that can only be read cannot commit the exclusive lease, so a shared one stood in, and took stores. Afterwards the mount took any new ctime
for a rival's change, its own too. And a truncation that took the lease swept those pages, whose write-back the kernel holds until that truncation is answered.

**Fix.** The stand-in is deleted. A fault on a file that is open with `O_RDWR` waits for the exclusive lease, as it did on a `hard` mount. So shared pages never
have stores, and no sweep of them needs a write-back.

**What that broke,** as a model found that tried. The stand-in had also served a file with 4,096 locked ranges, so the lease no longer counts as a range. It is still refused beside 4,096 owners.
And we had the lease wait for room on disks that another program has filled, which had no end. That fault now waits as in an outage.

**Cost.** With two servers down, loads and `sendfile` from such a file wait too, and fail after 60 s. `read` works, and so do mappings of files that are open only to read.
That is the known issue `loads-wait-with-two-down`.

| Other way | Why not |
|---|---|
| Refuse an `O_RDWR` open in such an outage | Programs that open so and only `read` would fail, and they work today |
| Compare the mtime, or a count of writes | Two machines' stores would still not be one memory |
| Serve the page if `/proc` shows no shared mapping of the file | It takes a search of every process for each fault, and races with `mmap` |

**Tests.** `two_soft_mounts_keep_their_stores_in_a_set_that_can_only_be_read` and `a_programs_own_changes_after_an_outage_keep_the_stores_that_it_began_in_it`.
Two older tests demanded the stand-in, and now check that reads go on beside the waiting fault.
