# An unlock that could not flush dropped pinned pages

**Found by** a model's review of [the earlier fix](saving-drops-pinned-pages.md), which left it as a known issue with no test.

**How it showed.** If the mount could not open a file to flush it, it dropped the pages instead. A read that had pinned one then succeeded, and its bytes were in no file.
A program's own `F_SETLEASE` is enough to fail that `open`.

**Fix.** The fallback is deleted, and the flush has no time limit. If it fails, the stores stay cached, the lock is freed, and the call gets `EIO`.

**Cost.** On a mount whose user may not read a mapped file, its unlocks and new mtimes fail, and the log says why.

**Test.** `an_unlock_that_cannot_save_stores_says_so_and_spares_a_read_into_their_page`.
