# A listing hung while another set was read-only

A busy directory could not be listed while another set was read-only.

**Found by** the independent review of 4a7cdd4.

**How it showed.** One set lost two servers during a rename into a directory of a healthy set, so the rename's intent stayed there. Eight mounts made and removed files in that directory. A listing
of it had no answer in 40 s.

**The cause.** A read that goes past such an intent tripped over every live intent too, began again whenever one of those was resolved, and needed the same result twice in a row.

**The fix.** It waits for the live intents as a plain read does, and compares only the verdicts of its two rounds. If they agree, the transaction was in that state during the first read, whose answer it gives.
The model's reader does the same. The leader also [remembers how old an intent is](patience-for-each-intent.md), so only the first request waits a second for it. It costs nothing.

**The test.** `a_busy_directory_can_be_listed_past_an_intent_whose_decider_is_read_only`.
