# With one server down, the quarantine gives a false `ENOSPC`

Copies in quarantine gave a false `ENOSPC` while one server was down.

**Found by** the independent review of 4a7cdd4.

**How it showed.** Server 0 had been restored and healed, and kept deleted files in quarantine. Server 5 stopped. Writes then failed on a volume that was little more than half full.

**The cause.** A full disk ended the quarantine only while all five peers were there. That is just when the set does not need the full server.

**The fix.** On a full disk, four intact peers are enough if no store is known to have lost data. The same goes for the files of a damaged store that were set aside. A server with such copies tells writers that room is coming, so they wait.

At first the server said so only at its poll of the quarantine, once a second. A writer that filled the disk within a second of the repair still failed, in two runs of six. It now says so from the moment that it may erase, and ten runs of ten passed.

**The cost.** If four peers have gone back unnoticed, the fifth is down and this disk fills, the copies are now erased. Before, that took all five.

**The tests.** `a_full_disk_gives_its_quarantine_up_while_one_server_is_down` and `a_disk_that_is_full_as_soon_as_it_has_healed_says_that_room_is_coming`.
