# With two servers down, each refused change blocked its directory for 5 s

**Found by** the independent review of 4a7cdd4, among the limits that our own documents admitted.

**How it showed.** It was found by reading. Every call waits 5 s for a set that is short of servers, and the kernel locks a directory for the whole of a change of its names. So a listing behind ten writers on the same mount waited 50 s, although four servers are enough to read.

**The fix.** A change of names that begins within 0.1 s of a refusal has most likely been queued behind it. It is refused as soon as both missing servers have turned away a connection that is newer than the call, which takes 0.2 s. So its `EROFS` is true of a moment within the call.

**What is left, and why.** The first change still waits, since it must ride out a restart. So does each change if the servers are silent, as after a power cut: they may have come back a moment ago, and a connection to them can take 3 s to show it.
An early refusal would then be a false error. The mount cannot release the kernel's lock while it waits. No call fails or hangs for this, and the bound of one second is promised only while a set can write.

**The cost.** A program that repeats a refused change at once gets its next `EROFS` after 0.2 s, even if the servers would have been back within 5 s.

**Why it stays.** A request does not say how long it has queued in the kernel. Its thread would tell a repeat from a call that has queued, but writers that repeat their refused calls would then block the directory for 5 s each again.

**The test.** `changes_of_names_in_a_row_wait_once_for_stopped_servers_and_go_on_when_those_are_back`.
