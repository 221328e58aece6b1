# An entry under a false key blocked its directory

A directory with an entry under a false key could never be listed again.

**Found by** the author of the fix for [names that lead nowhere](../restores/names-that-lead-nowhere.md), as what remained of `undecodable-entry`.

**How it showed.** A faulty writer stores a directory entry whose key does not begin with the hash of its name. Listing that directory gave `EIO` for good, so it could not be emptied or removed.

**The cause.** Every removal takes a name, and no name leads to such an entry.

**The fix.** A mount whose listing fails on such entries drops them, and lists again. No program could see or use them, so that needs no permission. The key of an entry that fails a listing is in the log, and a file that had no other name stays, as an orphan that `fsck` lists.
`fsck` itself still changes nothing, and reports the directory. A read-only mount gives `EIO` until another has listed it.

**The cost.** One more operation in wire version 18, which a sound directory never meets. The directory's ctime moves.

**The test** is `a_directory_entry_under_a_false_key_can_be_removed`. It used to unlink the name that the false key ends in. But `ENOENT` is the true answer to that, as it is to a lookup, so it now lists the directory as a mount does.
