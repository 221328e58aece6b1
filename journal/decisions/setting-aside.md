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

## A wrong guess

We first left `EINVAL` off the list for opening. The test that flips bits found a table whose offsets are used before they are checked, so that a seek fails with it.
