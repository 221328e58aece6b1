# A refused start failed the program's writer

While shells tried to start a program that `cp` was writing, 19 of 24 copies got `EIO`.

**Found by** a model that tested file locks and real programs.

**Cause.** The kernel opens a program before it looks for writers, so a refused start counted as a runner for a moment. The writer's next change then looked like an overwrite, and killed the node.

**Fix.** Nothing counts as running on a node that has a writer, and a revision that was read beside one is not kept.

**Cost.** None.

**Not chosen.** The mount could refuse the start itself. But it hears of a writer's `close` late, so `cp a b; ./b` could fail.

**Tests.** `refused_starts_do_not_fail_the_programs_writer`.

A linker that closed its output before it unmapped it got `SIGBUS` in the same way. `a_linker_that_closes_before_it_unmaps_loses_nothing_to_refused_starts` showed that in release 0.2.0.
