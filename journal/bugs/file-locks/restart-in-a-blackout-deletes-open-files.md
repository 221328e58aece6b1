# A restart in a blackout deleted open files

Servers that restarted while the network was down deleted open files without names, and let live holders' locks lapse.

**Found by** a model that read the sessions' code for ways to break the promises, and showed it on real processes.

**How it showed.** The whole network was down for 15 s, and the six servers restarted meanwhile. The mounts' links came back 4.5 s after the servers'.
All 60 open files without names, on six `hard` mounts, gave `ESTALE`. In the simulator another mount also got a live holder's lock.

**Cause.** A server gives the clients from before its restart 7 s to come back, and 9 s to tell of their open files. It counted both from its start, also while it
heard nobody. An outage excused only sessions that the server had, and only once it had heard its peers in this run.

**Fix.** Until those 9 s have passed, they begin anew whenever the server hears fewer than four peers. Sessions that have told of no file yet are excused in that time too.
The same mistake was in a pause of the server: it was left out of a client's silence, but not out of the time that the client gets after an outage.

The 4 s after which a server has *missed* a client still count from its start. A rolling restart has only 0.1 s to spare there, and no lock lapses on that word alone.

**Cost.** After each start, a server keeps files without names for longer by the time that four peers take to call it. If they cannot, it keeps them for up to an hour, and so does any peer that reaches it.

**Test.** `a_restart_in_a_blackout_costs_no_mount_its_open_file_or_its_lock`.
