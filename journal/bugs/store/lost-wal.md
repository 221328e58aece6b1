# An emptied WAL went unnoticed

**Found by** the independent review of 4a7cdd4.

**How it showed.** With both WAL files emptied on all six servers, `status` said that the data was safe, and a file had none of its last 1,000 acknowledged bytes.

**The cause.** Replay saw damage only if a good batch followed a bad one. A WAL with no batches looked like that of an idle store.

**The fix.** Both files are made when the store opens, and the superblock then notes how far the WAL is synced, up to four times a second. A file that is missing or empty, or a replay that ends
before that note, marks the store as damaged.

**The cost.** A field in format 8, and at most one more write of the superblock after a burst. A file that keeps its length and loses only batches newer than the note still looks like a torn write.

**The tests.** `a_wal_file_that_is_missing_or_empty_is_a_loss` and `a_wal_that_ends_sooner_than_the_superblock_says_is_a_loss`.

**Tried against it.** No kill or power cut of six real servers, under load or while they start, made the note run ahead of the WAL.
