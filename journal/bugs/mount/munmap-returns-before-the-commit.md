# `munmap` returned before its stores were committed

**Found by** a model that tried the journal's admitted losses on real processes.

**How it showed.** A program filled 16 MiB of a mapping, and unmapped it while another machine began to read. Its mount was killed
after `munmap` had returned, and 14 to 15 MiB were gone, in five of five turns.

**Cause.** During any sweep, write-backs were answered before their commit. `msync` and `close` send a later request that could wait. `munmap` sends none.

**Fix.** A write-back is answered once it is committed. The early answers had two reasons:

- A drop writes one page back, and waits. Now a sweep that has met two such pages also starts a flush, which sends the rest together. Only speed rests on that flush.
- A mount that is cut off must drop its pages before its lease lapses. That is still answered early, but only from the moment that the lease is in doubt.

**A design that we dropped.** `munmap` waits for every page of the file that is being written back. So the mount could keep one write-back unanswered, and answer
the others early. But `sendfile` could still read that one page after the lease had lapsed, and the order of two requests does not prove which began first.

**Cost.** A recall of 32 MiB took 0.34 s in one run of a debug build, where `msync` took 0.28 s. A hand-over with two or three dirty pages takes a commit or two more. Where the mount cannot open the file, it takes one for every eight pages.

**What is left.** On a mount that is cut off, `munmap` still returns with its stores only in the mount's memory. See [that entry](unsaved-stores-dropped.md).

**Test.** `a_munmap_beside_another_machines_read_saves_every_store`.
