# `statfs` succeeded with zeroes in an outage

**Found by** the independent review of 4a7cdd4.

**How it showed.** With all servers down, `df` showed a volume of 0 blocks. With one of two sets down, it showed half the volume.

**The cause.** `Client::space` added up the answers that came, and took a set with none for an empty one.

**The fix.** It needs four answers from every set, waits 5 s for them as other calls do, and then gives `EIO`.

**The cost.** `df` fails while any set is out of reach.

**The test.** `the_volumes_size_rides_out_a_restart_and_is_not_given_while_a_set_is_out_of_reach`.
