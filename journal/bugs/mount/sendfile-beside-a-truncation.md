# `sendfile` sent zeroes beside a truncation and an append

**How it showed.** `sendfile_neither_stalls_nor_sends_zeroes_beside_a_machine_that_stores_and_truncates` failed once in a full check: a copy of 2,372 bytes had zeroes from byte 135 on. Both senders saw the same zeroes.

| Build, on overloaded cores | Runs of 15 s that failed |
|---|---|
| 84b1574f, before the changes to opens | 1 of 99 |
| d2c1a2aa | 2 of 99 |
| The same with [three of those changes](../../decisions/needless-questions.md) taken back | 0 of 103, which at this rate shows nothing |

**Cause.** Not found. We first blamed the changes to opens, and took them back. They stay out, since these counts cannot show that they add nothing. Nobody has run b0e84e99, or checked whether `read` sees the zeroes too.

**Tests.** That test stays in every check, and can fail there. A copy of it is the known issue `sendfile-beside-a-truncation`.
