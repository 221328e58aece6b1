# A refused call moved times

A refused `rmdir`, or a rename that lost a race, moved times.

**Found by** the independent review of 4a7cdd4.

**How it showed.** `rmdir` of a directory that was not empty gave `ENOTEMPTY`, and the parent had a new mtime. A rename that lost a race for its new name gave `EEXIST`, and had moved its source
directory's times and the file's ctime.

**The cause.** Two shortcuts. A directory's times moved when it voted, so that a `stat` need not wait for intents. And a file that was merely renamed got its ctime beside the votes, whatever came of them.

**The fix.** A first attempt foresaw the likely refusals, and could not foresee a race. Now both shortcuts are gone, and times are part of the edits.

- A directory's times move when the transaction is carried out there, and a `stat` waits for the intents that were there before it.
- They move to the time of the vote. The resolve may come a second after the call has returned, and `find -newer` would notice that. An intent that a later change overtakes is dated to that change, so times do not go back.
- Whatever is renamed votes. To send its ctime after the commit would take as long, and a mount that died in between would leave half a rename.

**What is left** is [the `stat` of a change that is in doubt](stat-in-doubt.md).

**The cost.** Every rename takes two syncs in series, where most took one, and up to one more log entry. It needs the set of what it renames to be writable. A `stat` waits for the changes of names that are under way,
and so for a second if one's machine has died. `utimes` of a directory pauses it more often. An `rmdir` saves a read.

**The tests.** Those in `farm::refusals` that end in `moves_no_time`, `a_late_resolve_moves_a_directorys_times_to_the_call_and_never_back`, and `a_directory_has_a_stat_although_an_intent_in_it_waits_for_a_set_that_is_down`.

**Tried against it.** The vote of a renamed file [held up its other changes](renames-starve-a-file.md), which is fixed. Intents of a move that two directories decide, as earlier versions left them, are still finished,
and a test now lays those by hand. The model of transactions now has renames as the code makes them, and keeps its promises.
