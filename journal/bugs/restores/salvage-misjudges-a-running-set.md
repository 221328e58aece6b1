# A salvage of a running set took intact stores for incomplete

**Found by** a model that tested the repair tools on real processes.

**How it showed.** The command reached one server 0.4 s after the others. Its plan called four intact stores incomplete, and 148 of 240 deleted files came back in `/lost+found`. Such a plan also commits half-sent writes.

**Cause.** The plan compared six greetings from different moments. The last server to answer remembered more of each peer than that peer had shown.

**Fix.** The command asks twice, and compares the first round's memories with the second round's histories.

**Cost.** One round trip.

**Test.** `stores_that_change_while_they_are_asked_are_complete`, which also shows what one round gives.
