# A large write over a slow link failed with `EIO`

A large write over a slow link failed, above all if another machine used the file.

**Found by** an attempt to break the fix for [a mount's own large writes](writes-crowd-out-pings.md).

**How it showed.** Over a real link of 1 Mbit/s, writes of 1020 KiB failed after 6 s. In the simulator they failed at 10 Mbit/s too, if another mount read the file once a second.

**Cause.** There were three.

- Six connections share the link, and TCP starves some of them for seconds. The client took their servers for dead, dropped the sessions, and reported an outage.
- The writer's pings waited behind its entry, so its lease ran out and a waiter got its grants. The entry was refused when it had arrived, and so was each retry.
- Garbage collection became such a waiter, because it took a writer without a lease for dead.

**Fix.** While any server says that a request is still arriving, the client closes no silent connection to that set, and suspects no second server. A server that is receiving from a mount keeps its grants for up to 6.5 s after its
last ping. Garbage collection leaves a slow writer's entries alone while it hears from that writer. Allowing that writer 6.9 s of silence was tried, and put off the recovery after a
real death so long that a file lock beside a hung disk lasted 15 s.

**Cost.** Others may wait 6.5 s for a file that a mount is writing over a slow link, where they waited 2 s. That mount notices the loss of a second server only once its data has drained, or after 30 s.

**Slower still.** A write that took over 6 s to send, as 1 MiB does below 4 Mbit/s, still failed if another machine kept using the file. Waiting for it would keep the others out for longer than even a dead holder may.
So the data must travel while nobody holds a lock for it. After an attempt has failed on a slow link, the mount forwards the write to the home, whatever its size. That request arrives after its deadline, and a second copy would too.
The home therefore keeps the operation and says so, and the mount sends only a new deadline. A write still starts within 2.5 s of its mount's last word.

That costs one new reply, and the first attempt is wasted. A kept operation counts against its credential's memory at the home, for 100 s at most.
`a_write_that_takes_twenty_seconds_to_send_succeeds_beside_a_reader` and `appends_of_any_size_land_once_over_a_slow_link_beside_another_writer` show it.

**Tests.** `a_slow_link_that_starves_some_connections_for_seconds_fails_no_write_and_ends_no_session`, `garbage_collection_takes_no_lock_from_a_writer_on_a_slow_link` and `a_write_that_takes_longer_to_send_than_a_lease_lasts_succeeds_beside_a_reader`, in the simulator.
