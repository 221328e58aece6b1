# Right folders that returned one by one were overwritten

**Found by** a model that read the journal for admitted losses. Another staged it in the simulator.

**How it showed.** After a salvage had kept old folders, four right ones were put back in turn. Each caught up like an old disk, and the write that they had was gone.

**Cause.** A folder in whose place another has been rebuilt passed for old, whatever the other was rebuilt from.

**Fix.** If the set has begun a new timeline with another folder in its place, a store neither catches up nor follows into that timeline. Its own timeline is the evidence, so the rule needs no new record and outlasts a restart.

**Cost.** A lost folder that turns up after a salvage supplies its fragments only in another salvage.

**Test.** `right_folders_that_return_one_by_one_after_a_salvage_are_not_overwritten`. `a_salvage_takes_fragments_from_a_forgotten_copy_of_a_file_that_it_keeps` had used this bug to set itself up, and now uses an unnoticed rollback.

**What is left.** After five disks have gone back unnoticed, there is no new timeline. A right folder then keeps only what it can dispute, which is part of `young-rollback`.
