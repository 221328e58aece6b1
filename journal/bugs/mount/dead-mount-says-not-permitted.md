# A read on a dead mount got `EPERM`

**Found by** `the_others_carry_on_as_clients_are_killed`, a model's test, which failed once in CI.

**How it showed.** A program that opened and read a file by its name got `EPERM`, 3 s after its mount was killed. Every other call gets `ENOTCONN` or `ECONNABORTED`.

**Cause.** The kernel opens the file for each read at the fence, and refuses that read if the open fails. The keeper answers one such open with `ENOSYS`, after which the kernel asks for no more.
There were two ways round that, and the log does not tell which the test took.

1. The mount had taken the open from the device just before it died. The keeper's only reader of the fence then waited for the abort.
2. No read came to the fence before the abort. The test could get there, because `fs::read` ignores the error of its `fstat`, and reads all the same.

**Fix.** For the first, the keeper has the kernel send the dead mount's requests again, which Linux 6.9 and later can do. Of those it answers only opens. A write-back that the mount had taken may still
land, so it must not fail before the abort.

**What stays.** The second. After the abort nobody can answer an open. The keeper could make one itself beforehand, but has no path into the volume, by design. Taking the fence down would
let `sendfile` end at old sizes.

**Tests.** `a_read_at_the_fence_learns_of_the_death_of_a_mount_that_had_taken_its_open` for the first, and `a_late_read_on_a_killed_mount_gets_the_error_of_every_other_call` for the second.
The load's reader now checks its `fstat` too, and so ends at its mount's first error, as its other programs do. The checker still has no excuse for `EPERM`.
