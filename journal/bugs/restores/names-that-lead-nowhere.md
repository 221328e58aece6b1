# A name that led nowhere could not be removed

A dangling name, or an entry that does not decode, could not be removed.

**Found by** the independent review of 4a7cdd4, for entries that do not decode (`undecodable-entry`). We found the dangling names while fixing that.

**How it showed.** A faulty writer stores a directory entry that does not decode. Listing the directory gives `EIO`, and so did removing the entry. A restore of one set leaves names in the others whose files are gone.
Removing one of those on a mount gave `ESTALE`, so its directory stayed for good too.

**The cause.** A removal began with a lookup, which failed. The kernel makes one of its own, and asks to remove only what that has found.

**The fix.** If a removal meets an entry that does not decode, the directory drops it in one operation. The caller must be allowed to write the directory, and to own it if it is sticky.
On a mount, a lookup of either kind of name gives a stand-in if `/proc` shows that its caller is removing a name. Every other call still gets its error.

An independent test by a model then found that `rm -rf` still failed on a dangling directory: it cannot `stat` the name, so it unlinks it. That now works. The stand-in for `unlink` is a symlink, so a path through it gives `ESTALE`.
Use `rmdir` on an entry that does not decode, whose name is in the log. Its stand-in is a directory, because a path through a file would give a false `ENOTDIR`.

**What is left.** A caller that `/proc` hides still gets the error. If the entry was a subdirectory's, the link count stays too high, and `fsck` says so. A writer that puts an entry under a false key has given it no name by which to remove it, so [a listing drops that](../security/entry-under-a-false-key.md).

**The cost.** One more operation in wire version 18.

**The tests.** `a_directory_entry_that_does_not_decode_can_be_removed` and `a_name_that_leads_nowhere_can_be_removed_on_a_mount`.
