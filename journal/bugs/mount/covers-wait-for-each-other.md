# Hidden writes from mappings deadlocked two machines

Hidden writes from a mapping of one file into another hung both files, on every machine, with no fault.

**Found by** a model that suspected it from the code, for long writes. [The mixed load](../../experiments/mixed-load.md) showed that `io_uring` writes of a few kilobytes are enough.

**Cause.** A hidden write's cover holds the file's page lease until a barrier shows that the call is over. But a write has the inode's lock while it faults on its buffer, be it that call or
the next one. The fault waited for the other file's lease, which another machine's cover held for the same reason.

**Fix.** A cover looks every 100 ms whether it has been recalled, has had no piece, and has a page-in beside it that has waited as long. If that holds twice, its calls end where they are, and it goes.
A further piece of such a call is answered with 0, so the call returns exactly what others can see. A call with a forecast is committed to a stripe's edge already, and goes on.

**Options.** To give the lease up, as a silent holder does, would show a tear. To fail the page-in gives `SIGBUS` if it is another thread's. A plain timer would cut the calls of any starved writer, also where nothing is mapped.

**Cost.** Each such circle stalls its files for 0.2 to 0.3 s. In that case a hidden write of over 256 buffers can end short, and a thread's next write can return 0 if it starts where its last one ended.
A forecast that proves wrong can be seen until its piece has come.

**What is left.** A circle through two volumes, since a mount knows only its own page-ins.

**Test.** `hidden_writes_from_mappings_of_each_others_files_return`.
