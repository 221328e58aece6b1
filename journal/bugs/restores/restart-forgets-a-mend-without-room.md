# A restart left files without the names that a mend had put off

**Found by** a model that tested the operator's tools on real processes, in 2 runs of 2.

**How it showed.** A mend had no room for a name in `/lost+found`. The servers were restarted in turn, and room came. The file stayed nameless, while `heal` and `status` found nothing wrong.

**Cause.** Only a task in the mending server's memory knew that the mend was [to be repeated](mend-without-room.md).

**Fix.** The superblock has that, and greetings pass it on. Whichever server first sees room repeats the mend.

**Options.** The set's counter would be replicated too, but the full set may be this one. To keep the mend due would keep the set from serving, and so from deleting anything.

**A wrong turn.** At first one lying server could so start a whole mend, which gave its junk names in `/lost+found`: seeds 5000313 and 5001112. Now that takes a set that has gone back before.

**Cost.** Until room comes, all six servers ask for it every 10 s. Release 0.2.0 skips the new field, so a set that is put back to it entirely forgets.

**Test.** `a_name_for_which_a_mend_has_no_room_is_made_although_its_servers_have_restarted`.
