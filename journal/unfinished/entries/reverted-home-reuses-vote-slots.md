# A reverted home dropped half of a committed change

**Found by** a simulator test that was written for another fear, before errands were released.

**How it showed.** One home was reverted with its memory while two mounts renamed files. In one case of 24 a later call gave a false `ENOENT`, and in another a file kept an old name beside its new one.

**Cause.** The home kept its id and its run, and forgot which vote slots it had used since the snapshot. Its next vote replaced a record whose intents were still open, and whoever
met those took the change for aborted. While only mounts drove changes, no server had a vote slot.

We had foreseen that such a home draws its old ids again, and had it skip those. We had not thought of the slots.

**Fix.** After any stop of its clock, a client goes on with slots from a random number on. So does a home after a pause, since a machine that is reverted may set its clock right at once.

**Cost.** Each stop or pause leaves the old slots' records in the directories until that client's replies are pruned.

**Test.** `a_home_that_is_reverted_with_its_memory_takes_no_old_vote_for_a_new_one`. Without the fix, cases 5 and 14 of its first 24 failed, and with it none.

**What stays.** A server that trusts a clock which stands still sees neither. It must not be reverted with its memory, just as it must not be paused.
