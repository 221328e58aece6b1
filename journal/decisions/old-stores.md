# Format 10, and what a server does with an older store

Status: current.

One change of format carries the fields for drives, snapshots and quotas. A server migrates an older store only when that can harm nothing.

## The problem

Three things were wrong with migrating at every start. The deployment guide's rolling restart, done with a new program, migrated each disk for good while its peers could no longer talk to it, so the
second restart stopped the set's writes. A format 7 WAL was replayed although [users can forge its batches](../bugs/security/forged-wal-batches.md). And each planned feature would have needed a migration, and so a stop, of its own.

## Old peers

A server whose folder is older than format 10 first calls every other server of the volume. If any states an older version of the protocol, it fails and says what to do. It has then read one file, and locked nothing.

It asks before it listens. Otherwise twelve servers that start together would each wait out a handshake with eleven that accept connections and do not answer yet. A peer that is down or silent counts as new, since
the proper upgrade has all of them down. So a server that is cut off from all its old peers does migrate. It is then one absent server until the upgrade is finished.

## A format 7 WAL

| Option | Why not |
|---|---|
| Replay it, and guess where it ends | A forged batch has the very bytes of a real one. That was the known issue `forged-old-wal` |
| Drop format 7 | Every released store must still open |
| **Refuse it unless it is empty; a flag replays it** | Chosen |

No record reaches the start of a file, so the batch there is real. The WAL is empty if each file begins with a batch from before the last checkpoint. A file that begins with no good batch may have lost it to rot, so it counts as empty only if
nothing later in it looks like a new batch. A forger can thus cause a refusal at worst. The guesses that the flag needs are in `migrate/unsealed_wal.rs`, and the ordinary replay has none.

**Our wrong guess** was that opening the index only reads it. The test that compares the refused folder byte for byte found a new manifest: the library writes one at every open. So the check opens a twin of the index, made of hard links.

## The fields

| For | Where | Why there |
|---|---|---|
| Snapshots and quotas | Each inode's `Tag` has an era, an era of birth and a project | Replicas must see them, and an inode's state is opaque to those. Servers refuse any value but 0, so that no writer can plant one before it has a meaning |
| Drives | A segment's row may name a drive | An address names its segment, so no span's row grows. Bits of the address would have fixed the number of drives, and needed every row rewritten to turn an old folder into a drive |
| Checksums apart from fragments | Field 3 of a span is kept for it | Not built. A span would own two ranges of addresses, where the counting of dead bytes assumes one. It saves only a copy, and a level can add it with no migration |

Each is left out of the encoding while it has its default. So the migration rewrites no row, and the same trick lets later levels add fields that the release before never meets.

The superblock's slots grew from 12 KiB to 32, for signatures. A write now covers only the blocks that are used.
