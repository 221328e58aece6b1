# A home gave up its lock before a reader had answered both of its recalls

**Found by** reading the code. Who did that was not recorded.

**How it showed.** By reading, and then in the simulator. A reader had leases on a file's stable part and on the whole file, and was keeping back its answer for the latter. Another mount's large write returned all the same.
A mount keeps that answer back while its kernel has pages that `sendfile` has just read, or until a new [watch](../../../docs/design/notices.md) stands. So it could have shown old bytes or an old size after the write.

**Cause.** A home that gives up a lock recalls both leases, and waited only for the answer to each client's last recall. That is the one for the stable part, which is answered at once.

**Fix.** The release waits for each recall. It costs nothing.

**Test.** `farm::recalls::a_home_keeps_its_lock_until_a_reader_has_answered_every_recall`.
