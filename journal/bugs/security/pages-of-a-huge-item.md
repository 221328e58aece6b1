# Reads of one huge item took gigabytes of a server's memory

**Found by** one of our own tests, on a busy machine.

**How it showed.** `sessions_that_never_read_a_huge_link_are_dropped_one_by_one` failed on a busy machine. Its writer left after one second, and if the link's birth was not finished by then, the mount finished it with the true
target. With that race removed, the test took longer, and 16 read-only sessions made the server grow by 2 to 11 GB.

**Cause.** The test had usually been over before a checkpoint. In the memtable all replies share the item's bytes, but each read of the index makes a copy, and is weighed only when it is back.
Thousands were queued for the disk threads at once, and went on after their sessions had been dropped.

**Fix.** Two pages of an inode are read at a time. The rest wait, and are forgotten if their session has ended.

**Cost.** Cold lookups in one directory use two of a server's disk threads, where they could use 32.

**What remains.** A hostile writer can leave such an item in each of many inodes, and then only the disk threads and their queue of results, 288 pages in all, bound what is being read.

**Tests.** The one above, and `only_two_pages_of_an_inode_are_read_at_a_time_and_none_for_a_session_that_has_ended`.

## Huge items in many inodes

A limit for each inode did nothing against items of 29 MiB in a few hundred inodes, since up to 288 pages can be in memory before any is weighed. Now no server takes an item of over 2 MiB, so those pages take
650 MiB at most. The only honest item that could grow so large is a client's cached replies, which loses its oldest answers first, as it does beyond 16,384 of them.
The tests are `no_server_takes_an_item_that_is_over_the_limit` in the simulator, and `an_item_loses_its_oldest_answers_before_a_server_would_refuse_it`. The test above now plants the largest item that a server takes, and allows that much less growth.
