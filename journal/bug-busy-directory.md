# Calls on a busy directory starved

**How it showed.** In the simulator, twenty mounts made and removed names in one directory. An `rmdir` of it had no answer in 130 s, and hid the directory's name from everybody meanwhile.
With subdirectories coming and going, `utimes` took 100 s and `stat` up to 19 s.

**The cause.** Each waited for a moment at which the directory had no intent of some kind, and nothing kept new intents out. Only `chmod` and `chown` paused the directory.

**The fix.** A directory that has more entries than its intents could remove refuses its removal at once. Every `SetAttrs` that would wait for an edit of a name pauses the directory. So does
a `stat` that has waited five times without finding a link count that was surely true.

**The cost.** A pause is two log entries, and holds up that directory's changes of names for about as long as one of them takes. A request has one more field on the wire.

**What is left.** A read-only mount cannot lay a pause, so its `stat` of such a directory waits as before.

**The tests.** The four with `busy_directory` in their names.
