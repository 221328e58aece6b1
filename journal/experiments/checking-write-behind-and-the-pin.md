# Checking write-behind, the pin and the withdrawn savings

Somebody who wrote none of these checked them on a4ad545f, with twelve servers on Linux 7.3, at a load average of 30 to 90. **Nothing was found.**

## Write-behind

| Run, in a tree with the policy | Result |
|---|---|
| pjdfstest 85a8aea, whole | 8,798 checks pass. Its files are tiny, so few of its writes can have returned early |
| xfstests' fsx, three at once, 20,000 operations each: as it comes; with no mappings; with no mappings or allocations, on 4 MB | Clean, and so is `fsck` afterwards |
| One writer against a quota of 16 MiB, in calls of 3,000 bytes, 8 KiB, 128 KiB and 1 MiB | `EDQUOT` after 17.7, 17.3, 37.9 and 46.1 MB. `fsync` and `close` succeed, and another mount reads exactly what had returned |

The last is now the test `a_quota_refuses_the_next_write_and_loses_none_that_has_returned`.

## The closing of the pin

[The fix](../bugs/mount/killed-mount-never-ends.md) had no test, since its moment lasts only until the mount reads its next request. Stopping that one thread with `ptrace` makes it last. With the fix taken out, the new test fails.
The test needs a mount namespace of its own, as `scripts/guard-test` gives it. Beside another test that copies the namespace, each holds the other's mount, and both fail.

## The three savings

[They](../decisions/needless-questions.md) were read against what has landed since.

| Worry | Why it does no harm |
|---|---|
| An early answer, and then a read from the writer's spared lease | A write of data ends the use of that copy before it leaves |
| An early answer, and then its own notice, which undoes a later change | The answer reports only the committed entry as seen, so the notice is heeded. No later answer leaves until that notice is over |
| A notice for a piece that was written behind, during the next run | The client raises every notice's size to its unsaved end |
| An open's check gives the kernel an old size or time | So does every lookup's reply. No program is shown either, the `OPEN` catches up, and the reply is voided if the file has been opened meanwhile |
| That reply is kept for good under a seal | Only a directory's is, and that is read again in full |
| A reference that is sent ahead is never used | It lingers for 2 s like that of a closed file, and the first notice ends it |
