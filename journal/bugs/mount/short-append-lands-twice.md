# The rest of a short append landed twice

Two servers were paused during an append of 32 MiB. `write` returned a short count, the program wrote the rest, and the file had 33 MiB.

**Found by** a model that checked a record of calls under faults.

**Cause.** A part of the call had an unknown outcome, and landed. Once a call has written anything, the kernel drops its error and returns the count.

**Fix.** The mount remembers how that part begins. Every write through the same open file that begins so gets the `EIO`. At first only one did, but Node's `appendFileSync` dropped that error and wrote the bytes again. It goes by the bytes, since the program may go on from another thread.

**Cost.** That write fails also if the part has not landed.

**Other ways.** To wait the outage out would hang a mount that promises errors. To fail the open file for good would end a daemon's log.

**Tests.** `a_program_that_goes_on_after_a_short_append_is_told_if_its_bytes_may_be_there`.
