# A hold outlasts an outage

**Symptom.** Seed 330 of `--runs snapshots` had a rename that took over a second, long after its faults had ended.

**Cause.** A call had held its names, and its set went down while the resolves of those holds were deferred. A client tries again to resolve an attempt's intents after an outage, but did not for holds.
The next call on that name waited until it could take the hold for abandoned.

**Fix.** Holds are resolved after an outage too.

**Test.** `a_client_drops_its_own_holds_as_soon_as_the_outage_is_over`.
