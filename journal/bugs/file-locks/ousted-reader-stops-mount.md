# A reader's lock that had to yield stopped its whole mount

**Found by** a model that read the manual for admitted failures.

**How it showed.** With no fault, one viewer that kept a writer out for 10 s made every program's calls fail on a mount with a read-only credential.

**Cause.** To be ousted counted as any other loss, which cuts the mount off.

**Fix.** No wrong change can come from such a mount. So the loss now stops only calls on the locked file, and those from the session of the process that took the lock. If either session is unknown, the call fails as before. A process group would be too narrow, since `timeout` and a shell's jobs start their own.

**Cost.** A program in another session that reads other files for the holder is no longer told of the loss.

**Tests.** `a_reader_that_keeps_a_writer_waiting_loses_its_lock_and_is_told` now has a bystander, and we saw it fail without the fix.
