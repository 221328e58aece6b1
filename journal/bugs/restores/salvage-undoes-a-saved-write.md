# A salvage after two lost disks undid a saved write in silence

A write that two lost disks left on three servers was dropped by the next recovery.

**Found by** the independent review of 4a7cdd4.

**How it showed.** With one server down, a write of 200 kB returned. All servers crashed, and two lost their disks. The salvage forecast no loss, `status` said that all was safe, and the file read as before the write.

**The cause.** The write was prepared on three stores. With four stores complete, a salvage leaves prepared entries to the next recovery. That could not decode a large entry from three, allowed for only one
server that had forgotten, and so took the write for one that had never been acknowledged.

**The fix** has two parts. Every entry now has the ring of extra fragments, so any three holders can decode it, and the write is kept. That left a gap: if one of the three was down or slow
during that recovery, two holders, one silent server and one forgetful one still made only four. So a promise now says whether its store has lost data in the present run, and a recovery allows for two
such stores. It then waits for the third holder, and reads give `EIO` meanwhile.

We did not have the salvage commit these entries, as it does when fewer than four stores are complete. That discards the ring, and so would destroy a write that can be read back.

The two stores at first forgot their loss when they restarted. An ordinary rebuild ends only once the entry is settled, but a salvage can end before garbage collection has recovered the inode,
and a restart then, with the third holder down, dropped the write. So a store that has been rebuilt also reports a loss for as long as its superblock records no anti-entropy pass. A salvage records none.

**The cost** is a field in `Promise`. Format 7 records no pass either. So if two stores were ever rebuilt, and a third server is down when the volume is upgraded, a file that was being written may give `EIO` until it is back.

**The tests** are `a_write_that_two_lost_disks_leave_on_three_servers_reads_back` and `a_write_that_two_lost_disks_leave_on_three_servers_outlasts_an_outage_of_one_and_restarts`,
in the simulator, the same with two lost WALs, and `an_entry_that_two_stores_may_have_lost_is_not_dropped_while_a_third_holder_is_silent`.
