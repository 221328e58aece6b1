# Callers used up a server's descriptors

With a low limit on open files, strangers made servers exit.

**Found by** the independent review of 4a7cdd4.

**How it showed.** With a hard limit of 1,024 open files, idle TCP connections made servers exit with "Too many open files".

**Cause.** The limits on strangers and on each credential's connections were fixed numbers, which could add up to more than the process may open. The store treats a file that it cannot open as a failed disk.

**Fix.** The limits are also shares of the limit on open files: an eighth for strangers, half for one credential, and five eighths for all clients. Other servers are let in beyond that, with a few connections each.

**Cost.** A server with a low limit refuses clients sooner, and tells them why. From 16,384 open files up, one credential has what it had.

**Tests.** `callers_leave_a_server_the_descriptors_that_its_store_needs`, and `clients_leave_descriptors_for_the_store_and_for_other_servers`.
