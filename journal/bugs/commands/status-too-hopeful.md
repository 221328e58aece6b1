# `status` counted a server with an empty or hung disk as a full voter

**Found by** a model's independent attempt to break the code.

**How it showed.** With one server on a new disk and two down, `status` called the set read-only, but nothing could be read. With two hung disks it said "Reads and writes work", while every write failed.

**Cause.** It counted every server that answers and votes. But a store that is being rebuilt votes only on what it has repaired, and a server's health said nothing of a disk that hangs.

**Fix.** Only complete stores count towards the four that reads need. A server reports the age of its oldest sync, and one with a sync of 5 s or more does not count at all. The superblock's syncs are included, since a server
is not in sync until it has recorded its anti-entropy pass.

That left a disk unnoticed until a sync hung on it, so an idle set was still called healthy (`idle-hung-disk`). Now the anti-entropy pass that `status` or `heal` asks for also has the superblock written again, and counts as finished only after that.

**Cost.** A new field in wire version 18. `status` takes up to 5 s longer while a sync is slow. Each `status` or `heal` costs every server one sync, and up to a quarter of a second. It does not test reads, most of which the page cache would answer.

**Tests.** `a_server_that_is_being_rebuilt_does_not_count_towards_reads` in status.rs, and `status_calls_a_set_with_two_hung_disks_read_only` and `status_notices_hung_disks_in_an_idle_set` in the cluster tests.
