# A job that was killed inside `open` froze its new file's end

**Found by** a model's check of a record of calls on real mounts.

**How it showed.** A job was killed while it created a file that another program on its machine opened too. After another machine's append, `sendfile` gave
nothing there, and a write after a seek to the end overwrote the appended bytes.

**Cause.** A creator sets the size when it wakes, so no raise may come before its `GETATTR` has shown that. A killed thread sends none, and only the file's last
close forgot it.

**Fix.** The release of the creator's own open file forgets it too. The kernel sends that whatever becomes of the call.

**Cost.** None.

**Test.** `a_file_grows_although_its_creator_was_killed_inside_open`.
