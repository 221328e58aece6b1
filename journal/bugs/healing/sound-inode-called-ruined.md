# A sound inode is called ruined, and a rebuild ends without it

Full disks or broken links made a rebuild give up on a sound file.

**Found by** the simulator, after the fix for [ruined inodes](ruined-inode-stops-a-rebuild.md). Who staged it was not recorded.

**How it showed.** This came with the [fix for ruined inodes](ruined-inode-stops-a-rebuild.md). Five servers had an acknowledged write, whose writer died before it told them of the commit. One of the five got a new
disk while three others were full, or could not reach each other. After 30 s the new store called the file ruined and itself in sync, so `heal` returned with the write on four servers.

**The cause.** The rule took 20 s without progress, with all peers answering, as proof that no recovery could ever settle the entry. But a recovery also needs room and links between the peers, and garbage collection
leaves an entry to a slow writer for a minute.

**The fix.** A server's answer about an inode says whether it lacks room or a peer. While any does, the time does not count. The time is eight of garbage collection's grace periods, so it grows under overload, and
a prepared entry gets the slow writer's minute as well.

`heal --salvage` also used to refuse a set whose only trouble was a ruined inode, although a salvage copies from fewer than four servers. It now runs, and `status` suggests it. So ruined inodes need no command of their own.

**The cost.** One more field on the wire. A rebuild beside an inode whose prepared entries are ruined takes a minute longer, and one beside any ruined inode waits while a disk has no room at all.

**The tests.** `a_rebuild_does_not_take_a_file_for_ruined_while_disks_are_full`, `a_rebuild_does_not_take_a_file_for_ruined_while_its_peers_are_cut_off_from_each_other` and
`a_salvage_mends_or_removes_an_inode_whose_commit_too_few_servers_have`. No test stages the slow writer.

The test with full disks left them 20 KiB. In three seeds of four a store then got room again, took the recovery entry, and the rebuild rightly ended. The disks are now too full for that.
