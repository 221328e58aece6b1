# A lock still counted after its last `close`

A lock still counted after its last `close`, when many files were closed at once.

**Found by** a model's independent attempt to break the code. It was a part of `lost-lock-bystanders`.

**How it showed.** Fifty programs closed their lost locks at once, and up to 30 got `EIO` for their next write.

**Cause.** The kernel reports a last `close` in a background request. It had at most 16 of those under way, and held the rest back, so the program's next call overtook them.

**Fix.** The mount lifts that limit, and the kernel queues a release before `close` returns. The kernel's own read-ahead still stops at 12 requests, [a prefetch takes turns](../mount/prefetch-flood.md), and the mount itself commits only 16 write-backs at a time.
A mount without privilege gets the limit in `/sys/module/fuse/parameters/max_user_bgreq`, which is some thousands.

That also ends the case of `killed-keeper` in which the kernel had held a read back, so its test is no longer expected to fail.

**Cost.** Write-backs that wait their turn are copied into the mount's memory. The kernel's limit on dirty pages bounds that.

**The histories' model** had excused `EIO` for ever after such a `close`. It also excused it for any process's store, and for an `O_CREAT` that found its file. It now allows [only what SEMANTICS says](../../experiments/random-histories.md#what-the-model-allows).

**Tests.** `a_program_goes_on_as_soon_as_it_has_closed_its_lost_locks_however_many_they_are`, and the two examples of the model that begin with `a_lost_lock_excuses`.
