# A brief shortage of threads hung large reads for good

**Found by** the independent review of 4a7cdd4.

**How it showed.** With `clone` failing for two seconds, four reads of 1 MiB hung and could not be killed. Later reads hung too.

**Cause.** A pool started its threads only when jobs came. If it could start none, the job stayed queued. The repliers counted each such job as a thread that was
awake, and after four they submitted no more, so nothing tried again.

**Fix.** Every pool starts its first thread when it is made. A shortage then only slows it down. That covers the repliers, the notifications and a server's disk threads.

**Cost.** An idle thread for each pool.

**Test.** `pool::tests::a_pool_has_a_thread_before_its_first_job`.
