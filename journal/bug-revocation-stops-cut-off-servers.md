# Servers that only mounts reach stop serving after a revocation

**Open,** as part of `cut-off-servers`. **Found by** an independent tester.

**How it showed.** Two servers were cut off from their peers and from the administrator, who revoked an unused credential. Five minutes later a mount that reached all six could not write.

**Cause.** A server that is cut off serves on its peers' signed word that they have no newer description. These peers have one. The mount has it too, but servers take descriptions only from servers and administrators, so that nobody else can keep them checking signatures.

**Not tried.** Mounts could pass signed descriptions on, and a false signature could end the connection. That lets every client reach code that only trusted roles reach now, so it needs testing with hostile clients first.

**Test.** `a_server_that_only_mounts_reach_learns_of_a_revocation_from_them` is expected to fail.
