# Other writers hid a revert from a sleeping mount

A server now remembers the very count that it told each client.

**Found by** the author of the fix for [reverted servers](reverted-memory.md). It was part of the known issue `reverted-memory`.

**How it showed.** A mount wrote, and was paused. All six servers went back to snapshots with their memory, and another mount at once wrote more than had been lost. The first mount then read older data, with no error.

**Cause.** A server noted its count of batches for a client only when it dropped that client's session, which takes up to 30 s. Until then it gave its present count, which the other writer had brought back up.

**Fix.** The server notes the count whenever it sends one, in a pong or an acknowledgement. Those are the only two that a client compares with the server's memory, so a server that has not been reverted never says less than the client was told.

**Cost.** One update of a small table for each pong and each acknowledgement. We have not measured that. No format changes.

**Test.** `a_client_notices_reverted_servers_although_others_have_written_more_at_once`, in the simulator.
