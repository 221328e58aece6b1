# When a store is set aside

Status: current.

Telling damage from a limit or a bug, when the library does not.

## The problem

A store that finds its index damaged moves all its files aside and starts empty. That is safe for one server in six. But the store took every error of the index's library
for damage, unless it was a plain I/O error. So when [one row outgrew the library's limit](../bugs/log/failed-recoveries.md), on all six servers at once, all six started empty. Putting the
folders back did not help, because opening a store writes the same row again.

Going through every path to the same end showed more:

| Taken for damage | Could strike several servers at once |
|---|---|
| `EINVAL` or `ENOENT` from a write to the index | A file system that lacks a feature |
| `EIO` or `EINVAL` from reading the identity, the superblock, the WAL or the index | A shared controller or storage network |
| A row or WAL record that passes its checksum and does not decode, or a bucket that does not match its digest | Any bug of ours, since all six store the same entries |
| Any failure to read a prepared entry's fragments at a restart, even `EMFILE`. The store forgot the entry, and marked no loss | A limit in a shared unit file |

## Options

**Sort the library's errors by their variants.** Not enough. `DecompressedSizeTooLarge` comes from writing a large block, and from reading a length that has rotted. A compaction both
reads and writes. The library's own documents say that it reports a manifest that cannot be read like one that fails its checksum.

**Never set a store aside by itself.** The simplest rule, but a flipped bit in an index would then need an operator, where today it heals.

**Look at the files.** Chosen. A failed commit is never damage. After a failed read or compaction, the store has the library hash every table, and compares that with the
checksum from when the table was written. Only a mismatch or a missing file is damage. This reads the whole index, but the server is about to stop in either case.

An index that does not open cannot be checked like that. There the store goes by a short list of the errors that blame the files, reads every file to bring out a hidden I/O error,
and must then get such an error a second time. A test fails the library's system calls in turn, and another flips every byte.

## What it costs

A bad sector under the index or the WAL used to heal by itself, and now stops the server until somebody replaces the disk or empties the folder. `EIO` does not say whether the
bytes are lost or only out of reach. The same goes for rot that btrfs or ZFS finds first, since they report it as `EIO`.

A bug that leaves a senseless row stops each server that reads the row, until the bug is fixed. That is an outage, but the data is still there.

Neither counts as an open bug. One stopped server is a fault that the set serves through, and its disk needs an operator in any case. No input is known that leaves a senseless row.
If one did, it would be beyond the fault budget, where the rule is to stop and keep everything.

## A wrong guess

We first left `EINVAL` off the list for opening. The test that flips bits found a table whose offsets are used before they are checked, so that a seek fails with it.

## Damage in detail

As of 01f28ed8.

The protocol tolerates one server of a set with an old or empty disk. So a store that meets damage turns itself into
an old or an empty one, logs a warning, marks its superblock, and is healed by the others.

**Damage means synced bytes that have been read and found wrong or missing, and nothing else.** Rot strikes one server, but a limit, a bug or a
lack of descriptors can strike all six at once. Those stop the server, and leave its files as they are. After an error from the index's library, the store
[reads the index's files again](setting-aside.md) to tell which it was.

| Damaged | What happens |
|---|---|
| a fragment | It is left out of the read, reported, and repaired. |
| the data of a large prepared entry, at a restart | That log entry and those after it are forgotten. A crash between the syncs of the WAL and of the data looks the same. |
| a file of the extent store is missing, cut short or all holes | The store counts as having lost data, from when it opens. |
| the WAL, or one of its files is missing, empty or an old copy | Replay stops there, a copy is kept, and the store counts as having lost data. The superblock notes four times a second how far the WAL is synced. Damage to a last batch that is newer than that cannot be told from a torn write. |
| the superblock | The copy before it is used. With neither, the store counts as having lost data, and compares everything with its peers. |
| some copies of the identity | They are restored from a good one. |
| the index, or all of the identity; or the index is older than the WAL, newer than the superblock allows, or of a newer format than the identity | Everything moves to `sixfold-damaged.N`, and the store starts empty. If it was running, it stops with `Damaged`, and moves everything at its next start. |

| Not damage | What happens |
|---|---|
| a write finds the disk full | It waits for room. |
| any other write, or a sync, fails | The server stops. Nothing that waited for the sync is acknowledged. |
| a read of fragments fails | They are left out, and repaired like damaged ones. If a restart cannot read a prepared entry's fragments, the server stops. |
| any other read fails, also with `EIO` | The server stops. If the disk stays bad, [replace it](../../docs/troubleshoot.md). |
| the index's library fails, or a row or WAL record passes its checksum and makes no sense | The server stops, and says that it has met a bug. |

A store that has lost data, in any way, then **verifies** the fragments that it has kept: it reads them all, as fast as its disk goes, and rebuilds the bad ones. It votes
meanwhile, but `status` does not call it in sync and `heal` does not return. A restart begins that pass afresh.

`sixfold-damaged.N` is deleted only when the disk has no room left for new data, and all five peers are up and intact.
Delete it yourself once the server has healed. The **scrub** reads every row and fragment at 16 MiB or 250 reads a second, rests ten minutes
between passes, and keeps its place across restarts. At that pace a pass over 50 TB takes five weeks.
