# A server's own hiccup ended a home's lease

**Found by** `with_one_server_down_a_hiccup_of_another_is_waited_for`, after a shift of timing: one log entry failed, and was sent again.

**Cause.** A server was stopped for 0.6 s, which is a home's whole lease. As it went on, it looked at its contended locks before it had read that home's pings, and revoked a grant. With another server down, the entry had no fifth.

**Fix.** After a stop of 0.3 to 1 s, a home's lease that ran out meanwhile stands for one more tick. A later end is always safe. It is put off only once, so a server whose every turn is long still revokes a dead home's grants.

**A wrong guess.** We thought that the sync which the stop had left waiting made the server look stuck.
