# One large recovery entry makes the servers drop each other

A forged recovery entry grew past the size of a frame when it was adopted.

**Found by** the independent review of 4a7cdd4.

**How it showed.** A client left a recovery entry with 28 MiB of whole stripes, and no fragments, on three servers. The servers then lost over 150 sessions with each other in 30 s.

**The cause.** A server measured the entry as it arrived. Garbage collection adopted it and added each server's fragments, as every recovery does, which made a message of over 32 MiB.

**The fix.** A server ignores a recovery entry that has not one fragment for each of its stripes. So what it measures is what an adoption sends.

**The cost.** None. Every honest recovery entry has its fragments.

**The test.** `a_large_recovery_entry_ends_no_session`.
