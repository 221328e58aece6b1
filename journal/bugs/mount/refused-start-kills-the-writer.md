# A refused start failed the program's writer

While shells tried to start a program that `cp` was writing, 19 of 24 copies got `EIO`.

**Found by** a model that tested file locks and real programs.

**Cause.** The kernel opens a program before it looks for writers, so a refused start counted as a runner for a moment. The writer's next change then looked like an overwrite, and killed the node.

**Fix.** The mount refuses such a start itself, and likewise a write of a program that runs here. It hears of a `close` late, so it reads the kernel's queue before it refuses.

**Cost.** That read, for a refusal or a start just after a `close`.

**Wrong turn.** We first left the refusal to the kernel, and counted nothing as running beside a writer. But once reads were [fenced](../../decisions/fence.md), the kernel refused nothing: it skips that check for a file that fanotify can hold up.

**Tests.** `refused_starts_do_not_fail_the_programs_writer` and `one_machine_may_write_a_program_exactly_while_it_does_not_run_it`.

A linker that closed its output before it unmapped it got `SIGBUS` in the same way. `a_linker_that_closes_before_it_unmaps_loses_nothing_to_refused_starts` showed that in release 0.2.0.
