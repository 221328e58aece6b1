# An outage of over a minute dropped stores

**Found by** a model that listed what the manual admits. Another's check of the record under faults met it by accident.

**How it showed.** After 60 s without five servers, the mount gave up its write-backs and killed the node. `munmap` cannot report that.
The accident looked like a loss after only 10 s. But its script started the servers by `fork` and `exec` from the mapping process, and `exec`
unmaps, which waits for the write-back. So the servers could not start until the mount had given up.

**Fix.** The limit now ends only the calls' wait. The mount keeps the stores and its lease, and tries until the servers take them. Meanwhile `msync`, `close`, reads
and changes of that file fail with the outage's error, and the log says to keep the mount running. The kernel's release of the file stays unanswered,
so that it cannot forget the node, and let a new one's write overtake the stores.

**A wrong turn.** At first a fault or a truncation still waited for that lease's recall, which now has no limit. They fail with the other calls.

**Cost.** The mount's memory holds those pages for as long as the outage lasts. No more can be faulted in meanwhile.

**What is left.** Stores are still lost if the set is full, if their mount dies before the servers are back, or if it is silent for 7 s while another machine
uses the file. Every call reports that but `munmap`, whose result the kernel does not take from the file system (`fuse_vma_close`). That is the known issue `silent-munmap`.
To keep `munmap` waiting would not save the stores, and would leave their pages stale.

**Test.** `stores_outlast_an_outage_that_their_calls_do_not`.
