# A call waited a second for an intent that was long dead

**Found by** the simulator: 2 of 5,000 new seeds, and up to one in 100 runs of crowds. It was the known issue `name-waits-after-an-outage`.

**Cause.** A mount dies with an intent laid, and an outage keeps garbage collection from it. A leader counted its patience from when the intent first got in its way, since nothing told its age:
later changes move an intent's time, wall clocks disagree, and a rank is as old as the whole call.

**Fix.** An intent stores what its set's ticket clock showed at the vote. Every leader reads that clock from its pongs. Nobody waits for an intent that has outlasted the 2.5 s of garbage collection,
which grow with the latency. We did not count the usual second from the vote, since that would abort slow transactions in a crowd sooner. The clock starts again with its whole set, so a reading from the future counts from that start.

**Test.** `nobody_waits_for_an_abandoned_intent_that_has_outlasted_an_outage`.

**Cost.** Ten bytes for each intent in a log entry, and a new stored field. Intents from before format 12 are waited for as before.
