# An idle store began its scrub again at each start

**Found by** a model that tested the repair tools on real processes.

**How it showed.** On a set that took no writes, eight starts in a row found the same 23 of 45 rotten files.

**Cause.** Only a checkpoint saves the scrub's place, and only a change called for a checkpoint.

**Fix.** A minute of scrubbing within one pass calls for one too.

**Cost.** A large idle store writes a small checkpoint each minute.

**Test.** `the_scrub_of_an_idle_store_goes_on_after_a_restart`.

**What is left.** The first case restarts its server every 10 s, and so still fails. A first save after two seconds, with intervals that double, would end that.
