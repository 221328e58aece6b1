# During a salvage, `heal --give-up` can give up more than it said

Open.

**Found by** a model's test of the operator's tools. Another staged it in the simulator.

**How it shows.** If you confirm only the erasing of the quarantine while a salvage is choosing its copies, that salvage may also overwrite the versions that it has no room to keep.

**Cause.** One request stands for both permissions, and each server reads it by the step that its salvage has reached. By the code, a late leave to overwrite would erase the quarantine too.

**The attempt.** [An unfinished patch](../../unfinished/disputes-and-damaged-stores.patch) adds a request of its own for overwriting, which names its salvage. Its libraries compile, but no test has been run on it.

**Test.** `giving_up_the_quarantine_lets_no_salvage_overwrite_a_version`, which is expected to fail.
