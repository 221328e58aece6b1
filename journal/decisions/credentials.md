# Credentials, and a description that spreads by itself

Status: current.

Keeping strangers out, and changing a volume while it runs.

## The problem

Servers must tell four kinds of caller apart, forget one on request, and let the list of servers change under 600
running clients. There is no coordinator to ask, and the client and server are state machines whose simulator
should not have to know about any of this.

## The check sits in front of the server

A certificate carries a badge: volume, role and a random id, written as a host name so that no X.509 parser is
needed beyond the one in rustls. The network layer puts each request to one pure function, `Badge::judge`. The
other choice was to hand the role to the server and check in each handler. That spreads the rules over a dozen
places, and a new request would be allowed by default. With one exhaustive match it does not compile instead,
which happened within minutes: two new kinds of request arrived while this was being written.

Going through the requests one by one showed three holes that "read-only may not append" would have left open.

- **`Saved` is a write.** It takes no lock, and makes a server apply a pending record. Honest readers send it too,
  so refusing it would cut them off. It is ignored instead, as a lost message would be.
- **`Hello` frees locks.** A new session under an id ends the old one and releases its grants, while their holder
  still trusts its cache. Remembering which credential first used an id would fail after a restart, when the thief
  can be first. So the id's top 16 bits are the credential's. The other 48 stay random, for a farm may share one.
- **`Hello::host` buys priority**, since others are turned away from a lock that a server holds. It must match the
  badge.

A reader sometimes has to write, because a takeover ends in a barrier. A server cannot tell an honest barrier from
a forged one, so a read-only client relays its read to a combiner, whose own client takes over. That took a flag
and a few lines, where a new kind of request would have needed its own retries.

## The description

It has a version, and the highest wins. Servers and administrators send theirs when a connection opens and when
it changes; the machines see only "there are now N sets". Keeping it in an inode would have made changes
linearizable, but a client needs the addresses before it can read an inode, and a dead set 0 could never be
repaired. One administrator's folder, under a file lock, puts the changes in order instead.

It is not signed. A signature would stop a stolen server credential from undoing its own revocation, but that
thief can already destroy every file. `docs/SECURITY.md` says so.

**Adding a set takes two steps.** My first plan had one. But the first new server to start would spread the new
description, and clients would put files on a set of which five servers were still missing. So a set waits until
`volume open` has heard from all six.

**Replacing a server revokes the old one first.** An old server that is only cut off could otherwise go on
acknowledging writes in the same slot as the new one. The new credential is issued only when four servers of each
set have the revocation. Every quorum then includes one of them, and it tells a client before it answers anything.

**Sets need not talk to each other**, so a set that was wholly down would never hear of a revocation. Each server
therefore offers its description to a random other every five seconds.

## What the tests found

The first run of the deployment guide failed at `volume open`: the last new server had been started, but was not yet
listening. A person typing would never have met it, and a script always might. The command now waits for ten seconds.

The test of a read-only takeover first saw a write succeed with three servers stopped. It sent SIGSTOP and wrote at
once, at a load average near 80, and a signal takes time to reach every thread. It now waits until the kernel shows
them all as stopped, and then the write fails as it must.
