# Readers and past mounts leave rows for good

Open: no fix has been built.

**Found by** the model that wrote [readers' locks](../../decisions/readers-locks.md), by reading.

**How it shows.** Ten read-only clients each take a lock, free it and leave. Their ten receipts stay on every server, also after the credential is revoked. A writer's stay too.

**Cause.** Three things grow. A [receipt](../../decisions/receipts.md) is kept for each client id and lane, and nothing deletes one. Kept replies and lock records are limited only for each file.

**The options.**

| Option | What is wrong with it |
|---|---|
| Give readers no receipts | A reader would miss the revert that has lost its lock, which `a_read_only_client_notices_reverted_servers_that_have_lost_its_file_lock` forbids. That trades a hole for a wrong answer |
| Delete a client's receipts at its goodbye | A peer that has missed the goodbye copies them back. Another set's debt would then look unpaid, and set off a mend. A hostile client says no goodbye |
| Limit the ids of a credential | With nothing deleted, an honest farm meets the limit in the end |
| A horizon: each receipt has an era, stores drop those of old eras, and clients and debts expect none from before it | It looks sound, and would let a limit for each era work. It changes the rows, the ledger's copying and the audits, and needs a model first |

Lock records need a count for each credential as well. A session already lists its locks, within a quota, so the servers could free those that it has left unlisted for long.

**Tests.** `the_rows_that_a_reader_has_made_go_when_it_is_revoked` and `a_mount_that_has_said_goodbye_leaves_no_receipt`, which are expected to fail.
