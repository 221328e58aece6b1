# A restart let a running program be overwritten

**Found by** a model that checked real mounts against the promises. 0.2.0 has it too.

**How it showed.** A set restarted while a program's machine was paused for 2 s. Another machine then overwrote the program, which got `SIGBUS`. Only a silence of 7 s allows that.

**Cause.** Only the servers' memory has who runs a file. After its 2 s, a restarted server said that nobody did.

**Fix.** For its first 6.9 s, such a server adds that it may have forgotten a runner, in a field that meant nothing in that answer. Unless four others answer, the writer asks again until that time is over.

**A wrong guess.** We meant to have the server hold its answer back. But many data files have an `x` bit, and each would then have waited after every restart.
So the writer waits only for a file that begins as an ELF file does. The kernel keeps writers from no script.

**Cost.** If three servers of a set have just restarted, opening an existing program or library to write waits for up to 5.5 s. That is the known issue `restart-stalls-opening-a-binary`.

**Not done.** A start does not wait for a silent writer in the same way, since every start would then wait after a restart. A program that such a writer then changes still gets `SIGBUS`.

**Tests.** `a_restart_leaves_a_silent_runner_its_time_to_come_back`, and the next for those who must not wait.

**Weighed against the wait.** A mark in the file that it has been run would spare most writers, but a read-only credential cannot commit one, nor can anybody with four servers up. A stored list of each server's
mounts would end the wait once all are back. That needs a new row in the store and a sync before each welcome, and we have not built it.
