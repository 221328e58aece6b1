# New files went to a nearly full set, beside an empty one

**Found by** an independent tester.

**How it showed.** A full volume was given a second set, as the runbook says, and three small files were deleted. A new file of 60 MB then got `ENOSPC` on every try, with 240 GB free on the new set.

**Cause.** A file joins its directory's set unless that is full, which meant no free byte at all. Removing the partial file freed those few bytes again.

**Fix.** Placement also passes over a set in the last eighth of its room, while another writable set has over twice as much left. A file still cannot outgrow its set, and the deployment guide now says so.
A mount that has not yet heard from the other sets can place its first files as before.

**Cost.** Such a file is not in its directory's group, so its create involves two sets. We have not measured that.

**Test.** `new_files_go_to_the_set_with_room_while_their_directorys_set_has_a_little_left`, in the simulator.
