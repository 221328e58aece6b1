# Calls on a busy directory starved

`rmdir`, `utimes` and `stat` of a busy directory starved.

**Found by** the independent review of 4a7cdd4.

**How it showed.** In the simulator, twenty mounts made and removed names in one directory. An `rmdir` of it had no answer in 130 s, and hid the directory's name from everybody meanwhile.
With subdirectories coming and going, `utimes` took 100 s and `stat` up to 19 s.

**The cause.** Each waited for a moment at which the directory had no intent of some kind, and nothing kept new intents out. Only `chmod` and `chown` paused the directory.

**The fix.** A directory that has more entries than its intents could remove refuses its removal at once. Every `SetAttrs` that would wait for an edit of a name pauses the directory. So does
a `stat` that has waited five times without finding a link count that was surely true.

**The cost.** A pause is two log entries, and holds up that directory's changes of names for about as long as one of them takes. A request has one more field on the wire.

**Tried against the fix.** Mixes of up to fifty mounts that make, move and remove directories while others touch, `stat` and remove the directory, also when it is nearly empty. No call took half a second.
But a read-only mount cannot lay a pause, and its `stat` waited for as long as the load lasted. For such a `stat` the leader now notes, in memory, the intents that change the link count, and has
new votes of that kind wait for them. That costs the writers one turn. It needs the `stat` and the votes to run at one leader, so writers that use `--locking eager` or `per-op` now [turn to the home](contended-name.md) of a busy directory.

**The tests.** Those with `busy_directory` in their names, and `a_read_only_mount_can_stat_a_directory_in_which_others_that_lock_for_themselves_make_directories`.
