# A refused start gave another machine's writer `ETXTBSY`

**Found by** a model that tested running programs on real mounts.

**How it showed.** While one machine kept trying to start a file that a second had open to write, a third's `open` to write was refused.

**Cause.** A start took the flag of a runner before it asked for writers. Only writers first asked without their flag.

**Fix.** Both ask first, and take their flag only if nobody is in the way. A start also waits for a silent writer without it.

**Cost.** One more round trip for a start, unless the machine has run that file in the last 2 s.

**Tests.** `refused_starts_do_not_keep_a_third_machine_from_writing_the_program`, which we saw fail without the fix.
