# A false cached reply crashed a mount

A made-up cached reply crashed another machine's mount.

**Found by** the independent review of 4a7cdd4.

**How it showed.** A writer stored replies for another mount's next operations in a directory. Each said that a rename was queued, with the renamed file itself as its victim.
That mount aborted at its next rename.

**The cause.** The client trusts what a home answers, but a home repeats what it finds in the reply cache, and any writer can fill that. The client worked out no
part for such a victim, and then indexed its parts with it.

**The fix.** `take_turn` accepts only what a directory could have said: the vote must have asked to queue, and the victim is neither a directory nor the file that arrives.
Anything else gives `EIO`. It costs nothing.

**The tests.** `a_rename_believes_no_victim_that_its_directory_could_not_have_named`, and `a_false_cached_reply_crashes_no_mount` on real processes. The simulator's hostile writer stored
only random bytes in the reply cache, which never decoded. `every_call_ends_whatever_well_formed_replies_have_been_cached_for_it` has it store answers of every type.
