# Two mends at once gave one link two names

**Found by** the simulator's restores amid moves, after a model's change had shifted their timing: 3 cases of 800.

**How it showed.** A moved file had its new name, and another in `/lost+found` with the same stamp. Removing either would have deleted it. In one case it had only the second.

**Cause.** The restored set made the lost entry again. Meanwhile a set that was serving had begun a mend of its own, in which it counts itself as gone back, and so doubts that entry. Making an entry again leaves the pointer as it was, so the second transaction's check passed.

**Fix.** A set that serves begins no mend while another is mending. And a mend that has made a name looks at the pointer's place once more, and settles any entry that is there.

**Cost.** One lookup for each name that is made.

**Test.** `two_mends_at_once_give_a_file_one_name` and `a_set_that_serves_leaves_the_first_mend_to_one_that_has_gone_back`.
