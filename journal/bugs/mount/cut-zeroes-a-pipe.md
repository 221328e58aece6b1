# Another machine's truncation zeroed bytes that were already in a pipe

**Found by** a model's review of the kernel's limits, with a script on real mounts.

**How it showed.** A program spliced `12345678` into a pipe. Another machine cut the file to four bytes, and the pipe gave `1234` and four zeroes.

**Cause.** A pipe holds the cached page itself, and the kernel's cut zeroes the end of a page in place. The mount awaited the drop of the pages
before it raised a size, but not before it lowered one.

**Fix.** It awaits the drop before both. A page that has left the cache is not cut.

**Wrong turn.** At first that held for every file. A busy mapping then faults again between the drop and the cut, the page-in waits for the leader, and
the cut is put off. In the simulator, at least 4 of 40 seeds confirmed a notice before the kernel had its new mode. Appenders would meet more lookalike sizes.

**The rest.** So at first the cut did not wait if the file was also open to append. With [holds](../../decisions/holds.md) it always does.
A truncation on the same machine now drops the page that it cuts, too. If that page has stores, the drop waits for the truncation's answer, but has the page's lock by then and so stays ahead of the cut.
The same zeroes reached `sendfile`, and a `copy_file_range` to another mount. We had listed the first among the kernel's limits, because ext4 has it.

**Cost.** The drop and the cut no longer overlap. A truncation inside a page with unsaved stores waits 32 ms for the drop to take its lock, since nothing shows that it has.

**Tests.** `another_machines_truncation_spares_what_is_in_a_pipe`, `this_machines_truncation_spares_what_is_in_a_pipe` and `a_copy_to_another_mount_has_no_zeroes_beside_a_truncation`. The last two were seen to fail without the holds. The random histories no longer accept such a zero from `sendfile`.
