# A refused writer kept others from starting a program

One machine ran a program, a second kept trying to write it, and a fifth of a third machine's starts got `ETXTBSY`.

**Found by** a model that tested file locks and real programs.

**Cause.** A writer takes its flag before it asks, so that of two rivals at least one is refused. Others took that undecided claim for a writer.

**Fix.** A writer first asks without its flag, and goes no further if anybody runs the file.

**Cost.** One more round of messages to open a file for writing that has ever been executable.

**Wrong turn.** We first had a mount answer questions only while none of its claims was undecided. Four threads that kept trying still cost 3 starts in 100, because a server looks at the flags again after the last answer.

**Tests.** `refused_writers_do_not_keep_a_third_machine_from_starting_the_program`.
