# Two processes that have each had a server's address take each other for old

Open. **Found by** a model that tried what [the rule for claimants](../../decisions/second-claimants.md) admits that it does not stop.

**How it showed.** A proxy at server 0's address was switched to a second process, while the first ran on and two mounts wrote and checked each other's files.

| The second process | Times that it was called old | Afterwards |
|---|---|---|
| On a copy of the folder | 137 | `heal` gave up after 60 s |
| On an empty folder | 18 | Healed |
| On a copy, and then the address went back | 28 | Healed |

No call failed. With two other servers then killed, a cold mount had every one of 3,571 acknowledged records once, and every file whole.

**The cause.** A claim, once confirmed by a call, lasts as long as the process. The first process goes on greeting its peers and repairing itself, so they remember a history that the second lacks, and the other way round.

**Why it is open.** The claim could lapse when no peer has had a connection to the process for a while. A server behind a one-way cut looks the same, and would then stop its own repairs and greetings.
That changes who can accuse an old disk, and we did not build it without a model.

**The test** is `a_server_whose_address_has_moved_to_another_process_takes_no_more_part`.
