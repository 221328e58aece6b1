# Two kinds of call wait for a refresh that cannot come

**Found by** an independent tester. This is the known issue `futile-refresh`. It costs time only, and no fix has been tried. The causes are from reading.

**Two hard links.** Two programs outside the mount's PID namespace extend one file, each through its own name. They made 66 calls of `fallocate` in 4 s, against 2,780 before the mount told a file's nodes of each other's changes.
Each call holds its node's lock in `tell_siblings`, and waits for a refresh of the other node until its time runs out.

**A moved mount.** After `mount --move`, a program that another machine has replaced by a shorter one takes 0.65 s on every run, against 0.01 s.
The mount cannot reach the node by its old path, so `may_have_size_above` says yes, and `read_pages` uses all its tries.

**Tests.** `posix/stalls.rs`, expected to fail.
