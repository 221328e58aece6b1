# After a mount has been out of touch

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a partition, a read-only follower of a busy log never got in touch again | Each notice dropped its reference, and each drop added to the debt for which nobody vouched for it | A holder in debt is not charged for a drop. That alone let a silent reader take 42% of a writer's time, so any other drop now costs more | `no_kernel_that_trusts_its_size_is_behind_any_answer_whatever_fails` |
| None seen. We found this while looking for the cause of the row above | A failed review left the reference waiting for nothing, and a later loss of touch was not reported | Every loss is reported, and a failed review is repeated | None of its own |
| A running program read new pages after `cp -p`, and one that was only touched got `SIGBUS` | The mount judged by the mtime, and by how long it had been silent | Executable files count the changes of their contents, and each page-in checks the count | `a_silent_machines_program_gets_no_new_page_whatever_its_mtime_says` |
| `ETXTBSY` for a program that a mount had copied just before it was killed | The flag `WRITES` outlasts the close by 2 s, and a dead holder cannot give it up | The start waits until a silent writer no longer counts | `a_program_can_be_run_although_its_writer_has_died_just_after_closing_it` |
| An `fchmod` that was refused with `ESTALE` for an old group got `ESTALE` again when it was repeated | An error carries no attributes, so the repeat raced with the review that gives the kernel the new group | The refusal waits for a refresh that takes no lock. Its reply keeps the kernel's size, so that it need not be voided | `a_chmod_that_the_kernel_has_judged_by_an_old_group_is_refused` |

Under load, the last test failed in 18 of 64 runs before its fix, and in 1 of 423 after it. We did not keep that run's
log. Our guess is that one slow move of the size used up all tries, so each try now waits for the move. Then none of
191 runs failed, which is too few to confirm the guess.
