# What was made while write-behind was turned off kept it

**Found by** a review, and then shown by an independent check.

**How it showed.** Two machines made directories while a third turned their tree's policy off. By the fourth tree one had kept it. A later file in there had 9,000 of 500,000 returned bytes after its mount's death.

**Cause.** What a new inode inherits was listed twice: where its attributes are built, and in the `Heritage` that the directory's vote checks. The policy was only in the first. And the change did not wait for creates that had voted.

**Fix.** The attributes are built from the `Heritage` alone, by a pattern that names every field. A change of a directory's policy waits for the changes of its names, as a new project does.

**Cost.** By reasoning, a create that races the command is tried again.

**Test.** `nothing_that_is_made_while_the_policy_is_turned_off_keeps_it`.
