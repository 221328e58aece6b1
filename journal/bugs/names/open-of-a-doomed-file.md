# An `open` could succeed on a file that was deleted, or about to be

**Found by** the independent review of 4a7cdd4.

**How it showed.** It was found by reading. If two seconds passed between a lookup and its `open`, and the file lost its last name meanwhile, the `open` succeeded and reads then gave `ESTALE`. An `O_PATH` descriptor
that is opened through `/proc` shows it at will.

**Cause.** The mount ignored the news that the file was gone, to save the kernel's one retry. It also took its open reference only after the checks, however long those took, and whether or not garbage collection had decided already.

**Fix.** The reference comes first. Garbage collection [waits](../log/pause-deletes-open-file.md) for an `open` that comes within 0.75 s of its lookup. Any other needs the file to have a name still, or to be open on that mount.
If not it gives `ESTALE`, and the kernel looks the name up again.

**Cost.** A `stat` for an `open` that follows no recent lookup. At first the 0.75 s grew with the latency, so that a name which others keep replacing could still be opened. That was [neither safe nor enough](slow-open-of-a-replaced-name.md).

**Test.** `a_late_open_of_a_file_without_a_name_fails_unless_the_file_is_open_already`, on real mounts.

**Tried against the fix.** On real mounts, twelve programs kept opening a name that two other machines kept replacing, through 67 pauses of 0.8 to 5.5 s of their own mount, of one server or of all six. None got an error.
