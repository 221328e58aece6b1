# With two servers down, reads missed another machine's stores

**Found by** an independent check.

**How it showed.** One machine stored into a mapping, and two servers died. It went on storing and loading, while another machine's `pread` and mapping gave the old bytes with no error.

**Cause.** After 5 s of an outage a read passed any exclusive lease, so that the file stayed readable. It did not even recall that. Writes that were answered early were missed in the same way.

**Fix.** The read recalls the lease, and asks the servers about its holder. It goes on once the holder has given the lease up, which one with nothing to save does after 5 s, or once four servers find it silent. Otherwise it fails within 10 s, or waits on a `hard` mount.

**Cost.** By reasoning: such a file cannot be read until the outage ends, and a fault in it gets `SIGBUS` after 60 s. A holder whose lease is recalled in an outage cannot take it again until then.

**What that broke, and what is left.** An outage can cut the taking of a lease short, and a recovery on four then keeps it. The servers tell only of committed locks, so nobody was known to have given that one up, and a load got `SIGBUS`.
A read now passes a lease that none of four servers has as committed. But one that has just been committed looks the same, if a recovery comes before the holder's next ping or entry. That is the known issue `read-passes-a-new-lease`.
The cure is a query about the lease's token itself, whatever the server's copy has.

**Tests.** `a_set_that_can_only_be_read_gives_what_is_committed_unless_a_live_holder_has_stores`, `a_page_that_was_read_in_an_outage_shows_another_machines_later_stores`.
