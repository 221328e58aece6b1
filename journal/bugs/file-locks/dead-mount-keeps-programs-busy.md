# In a split set, a dead mount's files gave `ETXTBSY` for an hour

**Found by** a model that read [the fix for locks in a split set](dead-lock-outlasts-a-split-of-servers.md).

**How it showed.** In the simulator, a file that a dead machine had been writing could not be run, and the other way round.

**Cause.** A server that hears too few peers excuses its clients' silence, and so went on counting their flags.

**Fix.** In its answer, a server excuses no silence for the time in which it has steadily heard the asker. That was already the rule for locks.

**Cost.** None.

**Tests.** `a_dead_machine_keeps_no_program_busy_while_the_servers_are_split`, which we saw fail without the fix.
