# `credential revoke` succeeded although no server had saved the revocation

**Found by** a model's independent attempt to break the code.

**How it showed.** Another program had filled all six disks. `credential revoke` said "on 6 of 6 servers". After a restart from their own copies of the volume file, the servers admitted the credential again.

**Cause.** A server that failed to save a description logged that, and announced the description like any other. The command counted announcements.

**Fix.** A server still goes by the description at once, but announces it as unsaved until a retry succeeds. The command counts only servers that have saved it. It fails if a set has fewer than four, and names the others.
`volume replace`, `add-set` and `open` count in the same way. `volume show` at first still said "has version 2" of such a server, and now adds that it has not saved it.

**Cost.** One more call to each server for each change, and a new kind of frame in wire version 18. With three full disks in a set, these commands fail until there is room.

**Test.** `a_revocation_succeeds_only_once_four_servers_have_saved_it`, in the cluster tests.
