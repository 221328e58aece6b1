# Two kinds of call waited for a refresh that could not come

**Found by** a model's independent attempt to break the code. It cost time only.

**Two hard links.** Two programs outside the mount's PID namespace extended one file, each through its own name. Each made 30 calls of `fallocate` in 3 s.

Before the mount gives the kernel a new size, it waits for a thread that may still be setting an old one. If `/proc` hides the thread, that wait is 0.4 s, unless a later request shows that it has finished. Three such signs were missed:
- An allocation or a copy holds the inode's lock, as a write does.
- A truncation holds it too, which ends the wait for a writer as well as for a setter.
- The mount's own refresh had ended, but nobody was waiting for it any longer.

All three count now, and each program makes 1,800 calls in 3 s.

**A moved mount.** After `mount --move`, a program that another machine had replaced by a shorter one took 0.65 s on every run, against 0.01 s. The mount could not reach the node by its old path, so it could not look at the kernel's size.
If that path fails, it now looks itself up in `/proc/self/mountinfo`.

**Cost.** On a moved mount, each refresh reads that file. A mount that is left only in other namespaces, or only as a subdirectory, still reaches a node only through [a descriptor](../../../docs/guarantees.md#limits-and-exceptions).

**Tests.** `posix/stalls.rs`.
