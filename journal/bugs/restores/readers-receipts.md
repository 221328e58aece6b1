# A read-only mount took a restart for a revert

**How it showed.** A mount with a read-only credential took one shared lock and let it go. The six servers then restarted cleanly, in turn.
From then on the mount gave `EIO`, and logged that the disks had gone back in time. The tests of [readers' locks](../../decisions/readers-locks.md) had restarted no three servers.

**The cause.** A lock is a write, so the mount expects its [receipt](../../decisions/receipts.md). The stores had it. But a server saved itself the search for a
read-only session, which until then could not write, and showed an empty list. Three of those prove a revert.

**The fix.** Servers show a read-only mount its receipts like any other's, for one read of the index when it reconnects. We could instead have had it expect none.
We did not build that: it needs a second special case, and the mount would miss a revert that its lock can prove.

**What else assumed that a reader never writes.** Rebuilds, recoveries and cached replies carry a receipt whatever its client's role. But a reader's lock could bring
debts, although it could bring no marks. False ones would have set off a mend of another set. Servers now refuse such a request.

**What stays.** Receipts are never deleted, so a hostile reader can leave a small row for each client id that it makes up.

**The tests** are `a_reader_that_has_held_a_lock_goes_on_after_every_server_has_restarted_or_been_rebuilt` and `a_readers_lock_is_refused_if_it_brings_a_debt`, which both failed before.
`a_read_only_client_notices_reverted_servers_that_have_lost_its_file_lock` checks that a true alarm still sounds.
The test of debts also failed after the fix, at first: the simulator gave its read-only mounts a writer's credential, so no server checked their role. They now have their own.
