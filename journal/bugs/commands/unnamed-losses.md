# The logs named only the first of the files that a salvage left unreadable

**Found by** a model's independent attempt to break the code.

**How it showed.** A salvage left 1,500 files unreadable. `status` and the runbook send the operator to the servers' logs for the list, which had about 190 of them.

**Cause.** Each file had one line, written once. The log's guard against floods dropped all but the first hundred, and one a second.

**Fix.** A server keeps the files that it has yet to name, and writes 180 to a line, one line a second. The guard lets that through, and still bounds what a hostile writer can provoke.

**Cost.** A list of 100,000 files takes nine minutes to appear.

**Test.** `the_logs_name_every_file_that_a_salvage_leaves_unreadable`, in the cluster tests.
