# Recoveries that fail again and again

Recovery entries that piled up in one row, and why a server needs only the newest.

## The problem

A server kept every entry that a recovery entry had superseded, earlier recovery entries included, up to 1 GiB for one inode. All of them lie in the inode's
row of the index, and the index's library holds 256 MiB in a row. An independent test by a model sent ten recovery entries of 28 MiB, and all six servers
[set their stores aside](../../decisions/setting-aside.md).

No attacker is needed. While two servers are full, a recovery entry reaches four and is never committed, so garbage collection recovers the inode again every
three seconds. In the simulator, one write of 64 KiB had grown to 3.4 MB after two minutes and 41 recoveries.

## Options

**A lower limit.** At the limit a server refuses further recovery entries until one commits, and none can commit without that server. So any limit turns a long
enough outage into a file that stays unusable after the outage. The old limit did so too: in a test, a server took 4,097 small recovery entries and no more.

**Do not recover while too few servers have room.** This removes one cause of failure. A leader that dies each time, or a hostile one, would still get there.

**Drop the older recovery entries.** The model refutes this (`AdoptedEntryIsLost`). R1 is on five servers, and two of them go on to accept R2. A recovery that meets
neither of the two builds on R1, whose fragments are now on three servers.

**Keep their versions, and share their data.** Safe, but the list still grows without end.

**Keep only the newest, and derive the others.** Chosen. If R1 was committed, every later recovery met it, and so adopted it or built on it. A later recovery entry whose
`prev` is older than R1 therefore has exactly R1's change. The server does not even need to remember R1's version: a committed version in an epoch between
the entry's `prev` and the entry itself can be nothing else. The entries model checks that in every state (`REPEATED`).

An inode's row now holds its metadata, one tail of ordinary entries and one recovery entry. That is under 60 MiB, and there is no limit left to reach.

## Details

- The derived entry is logged whole, as a learned entry. A record that only named the version could not be replayed: during replay a prepared entry still lacks its
  bulk fragments, and their checksums include the version.
- A server derives the entry only on hearing that the version is committed, and never to answer a read. A deposed leader may name an uncommitted version in the same
  epoch, whose content differs. A repair that lacks sources meanwhile waits for the next recovery, which the same four servers can run.
- A store that has lost data derives nothing until its copy is confirmed, since its recovery entry may come from another history.

## A wrong guess

The first rule compared only epochs, which is all that honest leaders need. In two of 3,000 simulator seeds, the attacker announced a committed version with an epoch in between and a
sequence number of 2^52 or more, and the servers took it. The sequence number must now lie in between too.

## What is left

The failing recoveries go on, and each writes the tail's data once more. They cost disk traffic until room returns, but no lasting space.
