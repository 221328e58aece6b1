# A program with threads wrote its stores back as it exited, although it had lost its lock

**Found by** a model's independent attempt to break the code.

**How it showed.** A daemon or a worker with four threads lost its `flock` in a pause, stored into a mapping, and exited. The stores were committed over the next holder's write.

**Cause.** The last thread to exit writes the pages back. By then `/proc` shows the first thread as a zombie without descriptors, and the mount took the process for gone.

**Fix.** A process has exited only when its zombie is its only thread. Its descriptors are read through any thread that still has them at the end of the reading.

**Cost.** One more look at a directory for each reading of descriptors, and one for each thread where they are hidden.

**Test.** `a_lost_lock_stops_the_stores_of_a_daemon_whose_first_thread_has_exited`.
