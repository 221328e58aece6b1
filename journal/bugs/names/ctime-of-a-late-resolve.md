# A file's ctime moved long after its rename

A file's ctime moved when an outage ended.

**Found by** a model's independent attempt to break the code, in a record of random calls under faults.

**How it showed.** A set lost two servers within 0.2 s of a rename, link or unlink. During the outage `stat` showed the time of the call, and afterwards the time at which the servers had returned. Backup tools take such a file for changed.

**The cause.** A read past an intent went by the intent's time, but the resolve stamped the file with its own. Only directories whose names changed were spared.

**The fix.** Every edit now takes its ctime from its intent, and a later change still dates the older intents forward. It costs nothing.

**The test** is `a_files_ctime_does_not_depend_on_when_its_intent_is_resolved`.
