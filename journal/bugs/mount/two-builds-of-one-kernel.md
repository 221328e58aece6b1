# Another build of Linux 7.3 failed tests that had passed

**Found by** a model that ran the tests of a5b8f1ed on a new machine. Its kernel is of [the kind](../../decisions/kernel-modes.md) on which mounts take `FUSE_ASYNC_DIO`.

## A moved directory lost the mounts beneath it

**How it showed.** `a_mount_follows_a_move_to_beneath_a_set_that_is_briefly_down` failed in 4 of 4 runs.

**Cause.** The probe sees that a lookup's `EIO` spares a name. We took that to mean that `ENOENT` also spares a directory which has been moved during the lookup.
This build does only the first.

**Fix.** The lookup gets `EINTR` on every kernel, as it did on older ones. Nothing is concluded that the probe has not seen.

**Cost.** On the other build too, the old path of a directory with mounts gives `EINTR` once, if its mount has missed the move. That is `old-path-is-interrupted`.

## `libaio` lost bytes that it read into a mapping

**Not fixed.** With that flag, `io_submit` has returned before the mount looks for the read's buffer, so the caller is as hidden as a ring. e036ebb7 has the same code.
Without the flag, this kernel repeats bytes in a ring's reads. It is now a part of [`read-into-mapping`](read-into-mapping.md), with the old test as an expected failure.
The same demand still gates on the other build.
