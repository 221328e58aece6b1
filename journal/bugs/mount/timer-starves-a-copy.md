# A timer's signal kept `copy_file_range` from ever returning

**Found by** an independent check. With a timer of 10 ms and a round trip of 20 ms, a copy into a file that was open with `O_RDWR` had moved no byte after 15 s.

**Cause.** The mount [leaves such a copy to the kernel](store-after-copy-or-hole.md), but first reads the source, [to check what the kernel sends](cut-zeroes-a-pipe.md). The kernel then finds the signal that has come meanwhile,
and starts the call again before it has written anything. Each start paid for that read again, unless a read lease had the bytes.

**Fix.** A copy that starts again uses the bytes of its last read, if the source has been under a page lease ever since and has not changed. The kernel's own try has taken that lease.

**Test.** `a_copy_that_starts_again_waits_for_no_server_unless_its_source_has_changed`.

**Cost.** None that we can see. It was not measured.

**What it leaves.** If the source changes during every try, the kernel's own page-in takes a round trip each time, and such a timer can still starve the call.
