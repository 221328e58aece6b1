# The deadline of retries failed calls in an overload

The deadline of retries failed calls that only lost races in an overload.

**Found by** an attempt to break the fix for [a false parent](../security/false-parent.md).

**How it showed.** In an attempt to break [the deadline of retries](../security/false-parent.md), sixty simulated mounts exchanged the same two names on disks whose syncs took up to 0.2 s.
Of 247 calls, 76 gave `EIO` after 100 s. An overload must only make calls wait.

It also slowed a contended name with no overload. Among twenty exchangers and twenty replacers, a replace may lose seventy races, and it rested before each one after the 32nd.
The slowest call took 2.3 to 5.0 s in four runs. With the fix it takes 0.7 to 1.7 s in 24, against 0.8 to 1.6 s in twelve before there was a deadline. So [that mix is still too slow](../../decisions/holding-names.md), in one run of three.

**The cause.** The deadline counted every retry alike, although it is meant for a state that refuses every try. A listing likewise spent one retry on each intent that it had to read past.

**The fix.** The count and the time begin anew when a try has shown progress: a name has changed, a transaction of a higher rank has gone, or another intent is in the way than before.

**The cost.** A hostile writer that keeps staging races can hold a call up for 4,096 of them before the deadline runs.

**The tests.** `no_exchange_fails_in_a_long_overload_of_two_names`, `twenty_exchangers_among_twenty_replacers_wait_under_a_second` and `a_directory_can_be_listed_past_many_intents_whose_decider_is_read_only`.

**The log's own deadline.** That began anew only while a server's pings were slow. Links to one file wait for each other at its home, and one that is handed back as late
goes to the end of the queue. With sixty mounts and syncs of up to 0.3 s, some gave `EIO` after 100 s. A home now says whether it has committed other writes while the call waited, and the deadline then begins anew.
`no_link_fails_in_a_long_overload_of_one_file` and its twin on quicker disks show it.
