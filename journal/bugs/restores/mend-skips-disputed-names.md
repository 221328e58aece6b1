# A mend passed over disputed directories

**Found by** a model that tried to break [the fix for disputes](write-kept-aside.md) on real processes.

**How it showed.** Five folders of a set went back, and the sixth server disputed two directories. The mend ended without them. After `heal --give-up`, an old name was back, and a write to it overwrote a moved file.

**Cause.** We had counted a disputed inode as ruined, so that it would not hold a mend up. But a ruined one never comes back into use.

**Fix.** A mend that meets a dispute fails, and is tried again.

**Cost.** A set that needs a mend stays out of use until the disputes in its way are decided.

**Test.** `a_directory_that_was_disputed_is_mended_before_it_is_used`.
