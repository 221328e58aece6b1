# `status` said to wait for a folder that needed a salvage

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** A lost folder turned up after a salvage, and was put back. It waited for good, while `status` said to let it catch up, and `heal` said to see `status`.

**Cause.** Its health was that of any old folder.

**Fix.** The health says that the folder was left behind, in an optional field, and `status` gives the command that ends the wait.

**Test.** `status_asks_for_the_salvage_that_a_folder_from_before_another_waits_for`.
