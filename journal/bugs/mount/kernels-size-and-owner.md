# Calls that go by the kernel's old size or owner

Copies and asynchronous reads stop at the kernel's old size, and a new owner's `fchmod` is refused (left on a paused mount).

**Found by** the independent review of 4a7cdd4, among the limits that our own documents admitted.

**Partly fixed.**

**How it showed.** A machine had a file open, and another appended to it. An asynchronous read then found a false end of the file, `copy_file_range` copied only the old bytes, and `FIONREAD` gave the old size.
After a `chown` elsewhere, the new owner's `fchmod` got `EPERM`.

**Cause.** The kernel answers these from its own copy of the attributes, and sends no request (`fuse_direct_IO`, `generic_copy_file_checks`, `setattr_prepare`).

**Fix.** A push. A mount [watches](../../../docs/design/notices.md) each open inode. After a write has committed, its client has the servers notify the watchers, and returns only when each has read the size and given it
to its kernel (`quirks/attributes/changes.rs`). That also ends the false `EFBIG` under `RLIMIT_FSIZE` after a truncation elsewhere. An earlier, partial fix raised the size after each read that reached it, and is gone.

A write here that was committed before a truncation elsewhere, and answered after its notice, would give the kernel its end for the size. Such a write reads the size again.

The watch is kept by all six servers, and not by the home like a read lease. A home's promise ends with its lock, so every large write, and every loss of a home, would have left the watchers uninformed.

**Cost.**
- A write that [concerns](../log/watchers-slow-a-hot-file.md) another machine takes three more round trips and 24 small messages, and each further watcher adds 14. The watcher's `stat` takes the lock from a writer that held it.
- Opening a file that is changing takes a round trip to the six servers and one more `stat`. Any file that stays open for 0.1 s, or is changed through its home while open, costs 18 small messages once.
- A lost machine that has the file open holds up one write for 0.6 s, or for 0.95 s at most together with its read lease. That now includes a hot file.
- A machine that keeps coming and going can do so again and again. The watchers of one read-only credential can add 50 ms to each write, and beyond that take a quarter of the time.
- Ten new messages on the wire, and one operation.

**What is left** is the known issue `kernel-size`.
- A mount that is paused or cut off cannot reach its kernel, which goes on answering. A writer may not wait for it for more than a second, and the kernel has no timeout for its copy. So nothing can close this.
- A writer that dies between its commit and its notice tells nobody. That write was never acknowledged, but other machines can read it while the watcher's kernel has the size from before. The servers would have to send the notice themselves, and before any read. We have not built that.
- A descriptor that can only append hears only of truncations and attributes, or every append to a shared log would wait for all its other writers. Its file position after an append is therefore too low, as is any append's that races
  with another. The kernel computes the position before it sends the request, and the answer holds only a length.

**The pushes that were tried.** A script took a running mount's device, and sent the kernel each notification by hand, around another machine's growth of an open file from 3 bytes to 5, and its `chown`.

| Push | Asynchronous read, copy | `FIONREAD` | An append's position | The new owner's `fchmod` |
|---|---|---|---|---|
| None, or invalidating the attributes, before or after the change | false end | old | old | `EPERM` |
| A huge size before the change, which a recall could give | right | huge | huge, and `EFBIG` under `RLIMIT_FSIZE` | `EPERM` |
| The same, and then an `fstat` before the change | false end | old | old | `EPERM` |
| The new size after the change | right | right | right | `EPERM` |

So a recall cannot do it: the huge size trades two wrong answers for three, and any `stat` undoes it. The last row is what was built. No notification carries an owner, so that needs [a `stat` by the refresher](new-owner-refused.md) as well.

**Tests.** In the simulator, `farm::watches` and `hostile_watcher`. On mounts, `posix::stale_ends`, and `sendfile_through_a_kept_descriptor_follows_a_file_that_another_machine_keeps_growing`.
Four tests in `stale_ends` show what is left, and are expected to fail.

**A dead mount** (found by an independent test by a model, and open). An abort drops neither the kernel's size nor its pages, so `sendfile` and `FIONREAD` through an old descriptor go on with them for ever.
They send no request that could fail, and a killed mount can drop nothing. The test is `fionread_on_a_dead_mount_fails`, which is expected to fail.
