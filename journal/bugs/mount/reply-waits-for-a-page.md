# An asynchronous read into a mapping hung its whole mount

**Found by** [the mixed load](../../experiments/mixed-load.md), which a model wrote, twice in one run on busy cores. Only an abort ended it.

**Cause.** The thread that writes the reply to an asynchronous read locks each page of the buffer, to mark it dirty. If that is a page of this mount, a drop may have its lock and be waiting for a write-back.
The mount wrote the reply under the mutex that all its tasks need.

**Fix.** While any of its files may be mapped for writing, the mount writes each read's reply on a thread of its own.

**Cost.** Each read then wakes one more thread.

**Test.** `asynchronous_reads_into_a_mapping_return_while_its_pages_are_dropped`, which hung at once without the fix.
