<!-- Written by scripts/generate-docs. Edit the files in journal/, and run it. -->
# Bugs: names and transactions

## Behind a known issue or a limit

- [Making a name gave `ESTALE` beside another machine's moves](racing-names-refused.md)

## The others

- [Calls on a busy directory starved](busy-directory.md)
- [A call on a contended name waited for up to 2.5 s](contended-name.md)
- [A create waited 2 s for homes that had all declined](create-waits-for-declining-homes.md)
- [A file that had just been created was deleted under its descriptor](created-file-deleted.md)
- [A file that was opened by a create could stay empty for the kernel](created-file-stays-empty.md)
- [A creator built its next log entry on a change that the log had lost](creator-builds-on-its-copy.md)
- [Two crossing moves cut both trees off from the root](crossing-moves.md)
- [A file's ctime moved long after its rename](ctime-of-a-late-resolve.md)
- [An errand kept taking the lock after its directory had gone to another home](errand-outstays-its-home.md)
- [A false `ENOTEMPTY`](false-enotempty.md)
- [A far mount cannot move a directory into a busy tree](far-directory-move.md)
- [A failing set failed a `mkdir` on a hard mount, or held it up needlessly](hard-mkdir-and-a-failing-set.md)
- [A hold outlasts an outage](hold-outlasts-an-outage.md)
- [`setxattr` moved a directory's mtime](late-mtime.md)
- [A client kept a copy that lacked its own write](lease-spared-for-an-earlier-write.md)
- [A `link` got a false `ENOENT`](link-refused-by-a-double-count.md)
- [A listing hung while another set was read-only](listing-beside-read-only-set.md)
- [Another set's outage failed a `mkdir`, and then its parent's listing](mkdir-picks-a-failing-set.md)
- [A move into a very deep tree never ended](move-into-deep-tree.md)
- [A folder that was moved while its quota was removed escaped all quotas](moved-folder-escapes-all-quotas.md)
- [A call waited a second for an intent that was long dead](old-intent-is-waited-for.md)
- [An `open` could succeed on a file that was deleted, or about to be](open-of-a-doomed-file.md)
- [After an outage, each abandoned intent cost a second](patience-for-each-intent.md)
- [A racing rename got the wrong error](racing-renames-wrong-errors.md)
- [A refused call moved times](refusal-moves-times.md)
- [Renames of a file kept its `chmod`, its truncation and its locks out](renames-starve-a-file.md)
- [A reverted home dropped half of a committed change](reverted-home-reuses-vote-slots.md)
- [`mv` left an empty copy of a sealed tree](sealed-tree-cannot-leave-its-quota.md)
- [A slow `open` of a name that others keep replacing got `ESTALE`](slow-open-of-a-replaced-name.md)
- [Readers aborted every attempt of a rename whose victim was in a slow set](slow-set-starves-a-rename.md)
- [A `stat` depends on another set while a change of names is in doubt](stat-in-doubt.md)
- [The wait for a dead mount's intent began again at each move of the lock](wait-begins-again.md)
