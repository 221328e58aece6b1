# Homes

## The problem

At 79eb0a9 a mount asked all six servers about everything that was not hot. A cold `stat` took a shared lock on each inode of its path, at
twelve messages or more each, and a lock that nobody would use again was kept until somebody recalled it. Under [the honest `peak`](honest-peak.md), with 600 mounts at
10,000 operations a second, the mean operation cost 61 messages, and the hot write p99 was over a second. Only a file that the servers had found to be hot went to one server, which batched its writes.

So we turned the rule round. Every operation goes to one server, the inode's **home**, unless the mount has good reason to hold the lock itself.
[docs/PROTOCOL.md](../docs/PROTOCOL.md#homes) has the result, and [read-leases](read-leases.md) says how unchanged things cost no request.

## The home is an ordinary lock holder

The server's client for hot files already took ordinary locks and sent ordinary log entries. Making it the usual holder therefore changed nothing in grants, recovery or repair,
and two servers that both act as an inode's home cost only time. What went is the code that told hot inodes from quiet ones: the servers' count of
contention, their reply that turned a lock request away, and the mount's memory of which inodes were hot.

## Which server

| Option | Verdict |
|---|---|
| A hash of the inode, as before | A directory and its files have different homes, so a lookup with attributes is two requests, and a listing with attributes is one to each server |
| **The inode's group. A file takes its directory's group, and directories are spread by a hash** | Chosen. One home answers for a name and for the file behind it |
| Directories inherit too, down to some depth | A cold walk would be one request for several names. But one show's tree would land on one server, and nothing yet moves groups |

The price is that a cold walk costs one request for each directory on the path, and that all of a directory's files are on one set.

## When a mount takes the lock

The home decides, because only the home sees every caller. It advises the lock in its answer to a client's third write in a row, if nobody else has asked for anything on that
inode for a second. A mount that loses the lock goes back to the home, and needs new advice. That asymmetry was meant to prevent flapping, and [was not enough](lease-timing.md#the-lock-flapped): losing the lock takes one request from somebody else,
and regaining it takes a second of silence.

A new inode has no history by which to judge it. Its creator locks it. At first it was born at its home unless the creator held the directory, and [that starved programs under overload](lease-timing.md#overload).

## Wrong guesses

- **That a home which declines a request may have run it.** The mount marked every declined write as in doubt. A create in doubt must consult the reply cache of an inode that may
  not exist yet, and 17 of the simulator's first 5,000 seeds went round that for ever. The home knows whether it has tried the write, and now says so.
