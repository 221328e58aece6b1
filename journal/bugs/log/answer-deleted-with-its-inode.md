# A change gave `EIO` because its inode was deleted meanwhile

Why a short outage no longer gives `EIO` for an inode that is removed meanwhile.

**Found by** the independent review of 4a7cdd4, among the limits that our own documents admitted.

**How it showed.** It was a stated exception. A change is made, and its answer is lost. Another machine removes the file or the directory, and garbage collection deletes it, with its reply cache.
The mount's retry then cannot learn what happened, and gives `EIO`, although the outage was shorter than the 5 s that a call rides out.

**Why it no longer happens.** Garbage collection now [waits](pause-deletes-open-file.md) until every mount has sent each server a ping 1.5 s after the last name went, or has been silent for 6 s. It also leaves a nameless inode alone for 2.5 s.
A mount that hears its servers retries long before that, or turns to the next home. One that does not hear a server closes that connection within 3 s, and its silence then holds the deletion up.
We also tried an open reference for the length of each change. No staging failed without it, so it was taken out again, and no code has changed for this.

**What is left.** After 6 s of silence a mount counts as gone. And an inode that had no name when the call began, such as a removed working directory, may be deleted at any moment. A retry cannot tell whether its first try
came before that, and others may have seen its effect, so `EIO` is the true answer. To know more, the servers would have to keep the replies of every deleted inode for as long as any mount might come back. A paused mount looks like a dead one, so that is for ever, and any shorter time only moves the limit.
Nor can the mount guess: in one history its change was made, and in another it came too late, and the servers store nothing in either.

**Two more attempts.** We had garbage collection wait 30 s for a silent mount. One of the two pauses of 60 s still gave `EIO`, and every dead mount would have held up all deletions for that long.
We also had the retry take a deleted inode to mean that the change never ran. A `link` and a `chmod` that another machine had seen were then reported as failed for want of their file, which is a wrong answer in place of an unknown one. Neither was kept.

**A relative.** The reply cache keeps the 1,024 latest writers of an inode, and whoever has written in the last 8,192 log entries. A retry whose reply has been pruned gives the same `EIO`, for the same reason.
We suspected that it could run twice. It does not, because of the [low-water mark](../../../docs/design/log.md#exactly-once): `a_retried_append_happens_once_whether_or_not_its_cached_reply_has_been_pruned` has 1,100 mounts write meanwhile, and appends twice only with the mark taken out.

**The test.** `a_change_does_not_fail_when_its_inode_is_removed_before_its_answer_comes` cuts a mount off from one, two or six servers, makes it deaf to them, or pauses it while they restart. Its neighbour pauses for 9 and 60 s in place of 4.5 s, and showed the `EIO` after the longer, until [replies outlived their inodes](../../decisions/kept-replies.md).
