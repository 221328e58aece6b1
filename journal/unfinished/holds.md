# Holds end the bugs beside truncations, and are not yet steady

[The patch](holds.patch.gz) has each mount take its kernel's lock before a truncation commits. It brings its own design page, model, tests and journal entries.
Apply it with `gzip -dc journal/unfinished/holds.patch.gz | git apply --3way`, and run `scripts/generate-docs`. It is packed because its links lead nowhere until then.
The history has its steps, from 7651a41f on.

**What worked.** At level 3, the tests of `refused-append`, `queued-appends`, `raise-behind-cut`, `cut-zeroes-a-pipe`, `permissions-by-timer` and
`hidden-truncation-keeps-its-lease` passed. So did the random histories, without their excuses for those.

It also has fixes for `waiting-truncation-keeps-old-pages`, `zeroes-beside-an-unlink`, `chmod-stalls-a-shared-log` and `small-file-overflows-32-bits`, which models found
on real mounts. Delete their entries among the known issues when you apply it.

**Why it was taken out again.**

- `every_call_returns_beside_all_the_others` stalled for 9 s in CI, and in 1 of 14 runs after a first repair. One mount kept its lease while its own page-in waited.
  The patch's last change ends a circle that would explain this. With it none of 48 runs stalled, but in one a copy got `EAGAIN`.
- `truncations_of_a_mapped_file_stall_no_call` passed its limit of 1 s in 3 of 8 runs on busy cores. A write that the leader refuses loses its place in the queue for the lease.
- One machine stored and truncated, while others appended and used `sendfile`. That sent zeroes in 6 of 55 rounds, and in none of 20 without the patch. The cause is not traced.
  The same load shows `stall-behind-a-cut`: in 6 of those 20, in 1 of 35 before the patch's last change, and in none of 35 with it.
- It still confirms by timer in `fall_behind`, and gives a hold up after waits of 32 to 300 ms. Most of its new tests have not been seen to fail without it.

The fixes for permissions, for a truncation that keeps old pages, and for zeroes in a pipe need no turns, and could land first.

**What has stayed in.** Servers accept announcements about sizes, and give their holders `HEEDING_MAX`. Only the patch sends any. Remove that too, if the holds are given up.
