# While the root's set was down, files on other sets kept an old end

**Found by** a model's check of a record of calls under faults.

**How it showed.** With the root's set down, one machine truncated a file of a sound set and wrote it again. On another, `sendfile` stopped at
8,000 of 20,000 bytes, a load got `SIGBUS`, and an append's position was wrong.

**Cause.** To open a node by its handle, the refresher needs a descriptor on the mount. It opened the top directory, and the mount asked that
directory's set for its permissions. So the lowering never ended, and no raise may pass a lowering.

**Fix.** While a refresh opens the top, its requests are answered from memory. Only the refresh that shuts a gate had that exemption.
The kernel keeps those attributes for no time, so no program is shown them.

**Cost.** None.

**Test.** `a_file_follows_another_machine_while_the_roots_set_is_down`.
