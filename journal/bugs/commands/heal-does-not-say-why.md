# `heal` waited without saying why

**Found by** a model that read the journal for admitted hangs.

**How it showed.** With a broken link between servers, or a ruined inode beside a missing peer, `heal` waited out its ten minutes, and named only the servers.

**Cause.** A server told nobody why its pass had failed.

**Fix.** A server's health has the peers that it cannot reach, and the inode and the reason for which its last pass failed. `heal` shows those while it waits, with a full disk and a set that must answer. It ends at once if only disputes are left.

**Cost.** Two optional fields in an answer.

**Test.** `a_wait_that_cannot_end_by_itself_is_explained`.
