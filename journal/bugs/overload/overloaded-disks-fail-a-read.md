# Overloaded disks starved a read, and then failed it

Overloaded disks starved a read of a busy file, and then failed it.

**Found by** the independent review of 4a7cdd4.

**How it showed.** With every disk taking 2.5 s for each job, a read of a file that three other mounts were writing got `EIO` after 100 s. The writes succeeded.

**Cause.** The home handed the read back after 2.4 s, as it must a write, although its fetch was under way. The recalled term then owed nothing and ended, which cancelled the fetch. Every retry went the same way.

**Fix.** A late read does no harm, so its time at the home grows with the latency of the set's disks, up to 10.5 s. That is always less than its client waits for an answer.

**Cost.** None in a set whose syncs take under a third of a second. In the test, reads still take up to 35 s.

**Test.** `overloaded_disks_fail_no_read_of_a_file_that_others_write`, in the simulator.
