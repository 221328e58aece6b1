# A server that had recovered stayed the laggard, while another limped

**Found by** `a_server_that_limps_takes_the_place_of_one_that_has_recovered`, once a new message had shifted its one seed. It failed on 5 of 24, with calls of 2 to 3 s.

**Cause.** Of two servers with two reports each or more, the lower slot was the laggard. The one that limps goes on reporting its predecessor, so one more
peer whose probes had missed the lost packets kept the old verdict against three.

**Fix.** The most reports win. The test now runs six seeds.

**That was only half of it.** A later shift failed seed 1 again. By reading, the peers had not missed the trouble. They took it for inherited with the work, since it began just under 2 s after their last report.
A lag now counts as inherited only within a second of the reported server's own. [That has not been run](../../unfinished/flow.md).
