# A user's bytes passed for WAL batches

A user's bytes passed for WAL batches, and all six stores started empty.

**Found by** the independent review of 4a7cdd4.

**How it showed.** An ordinary user stored 64 KiB of made-up batch headers in an extended attribute, many times. At the next clean restart all six servers called their WAL
damaged, and at the one after that all six set their stores aside.

**The cause.** Replay looks for a batch at every block of the WAL, and so also in the middle of old records, where items lie as they were given. A header was marked only with a
hash of the volume's and the server's ids, which anybody can work out. A forged number of 2^64 - 1 also wrapped round. A forged batch with the very next number, just where the log ended, would
have been replayed.

**The fix.** Each store draws a random secret, which is the first word of every batch and seeds its checksum. It is kept in the checkpoint's mark, beside the place where replay starts. So one
atomic commit both ends the replay of a format 7 WAL and begins the sealed one, and a power cut leaves one or the other. The numbers saturate.

We looked for other framing that user bytes could imitate. Fragments, rows, the superblock and the identity are all read at places that the store has noted, and never searched for.

**What the migration cannot do.** A format 7 WAL is replayed once without a secret. Beyond its end only the first batch counts as a sign of damage, and only with a number that fits its offset.
But a forger who has guessed the last batch's number and offset leaves the same bytes as a real batch would, so no reader can tell them apart. After two idle seconds a checkpoint has moved the
log to the start of a file, which no record can reach, so an idle volume is safe to upgrade. A store that the old program has already called damaged in this way keeps its files, and needs a salvage.
`a_forged_batch_just_beyond_the_end_of_a_format_7_wal_is_no_sign_of_damage` showed what was left, until such a WAL [was refused](../../decisions/old-stores.md).

**The cost.** Disk format 8.

**The tests.** `batches_that_are_forged_in_an_item_are_neither_replayed_nor_taken_for_a_sign_of_damage` copies the real batches of a twin store, so it assumes nothing about their layout.
`formats::from_7` forges batches in a stored volume, and cuts the power at each sync of its migration.
