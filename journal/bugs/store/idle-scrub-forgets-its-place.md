# An idle store began its scrub again at each start

**Found by** a model that tested the repair tools on real processes.

**How it showed.** On a set that took no writes, eight starts in a row found the same 23 of 45 rotten files.

**Cause.** Only a checkpoint saves the scrub's place, and only a change called for a checkpoint.

**Fix.** An idle store makes a checkpoint after a second of scrubbing, and then at intervals that double, up to a minute. It makes one at the end of a pass too.

**Wrong turns.** The first fix saved once a minute, so the first case, which restarts every 10 s, still failed. Nor did it save the end of a pass. A server that restarted within the rest
that follows then read the pass's last part again and again, and never its first.

**Cost.** A large idle store writes seven small checkpoints in its first minute, and then one a minute.

**Tests.** `the_scrub_of_an_idle_store_goes_on_after_a_restart`, `the_scrub_of_an_idle_store_goes_on_after_a_short_run` and `the_scrub_of_an_idle_store_makes_pass_after_pass_however_short_its_runs`.
