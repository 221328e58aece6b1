# A file that was opened by a create could stay empty for the kernel

**Found by** a model's independent attempt to break the code.

**How it showed.** Five machines opened one new name with `O_CREAT`, and one wrote to it. About once in 500 rounds another's kernel kept a size of 0 for good. `sendfile`, `copy_file_range` and `FIONREAD` found nothing there.

**Cause,** by reading. An ordinary `open` ends by reading the size under its watch, and raising the kernel's. A create left that to the `GETATTR` which follows it. But that may overtake a write that the servers accepted before the watch stood,
and the kernel may discard its reply. Nor does a notice help if it comes before the kernel has made the node: its raise does nothing, and the mount took it for done.

**Fix.** The first `GETATTR` after a create reads the size under the watch, and raises the kernel's size whatever the mount has on record. The node exists by then.

**Cost.** One more read of the attributes in each create, which needs no message while the mount has the file's lock or lease.

**Test.** `every_machine_that_races_to_create_a_file_learns_its_size`. The race is rare, so the old code fails it only in some runs.
