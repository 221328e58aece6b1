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
thief can already destroy every file. `docs/security.md` says so.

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

## Revoking in detail

As of 01f28ed8.

Credentials do not expire, and no clock matters to them. `sixfold credential revoke` adds one to a list in the
volume's description. Each server syncs that to its disk (and tries again every 5 s if the disk refuses), ends the credential's connections, and passes the
list on. The command succeeds once four servers of every open set have it on disk, also for a server's credential. A server that cannot save the list still goes by it, but does not count. The other two are too few to grant a lock,
and they refuse the credential once a peer or a mount has shown them the new description.

**When the command returns, no server serves that credential.** What a server knows of revocations lasts 8 s from the last question that two voting peers have answered.
After that it serves nobody, like one that has just started, so a command that has missed a server waits that long. A peer's signed word that it has no newer description
counts too, and any mount can carry that. The 8 s are on the server's clock, which stands still in some paused virtual machines.
A change that a server took in the 2.4 s before that may still be made. `sixfold volume show` says when all have heard.

**A revocation is for good.** Descriptions are signed with the authority's key, which no server or client has. A node takes a higher version only
with that signature, and only if it keeps every revocation that the node knows. So any mount may pass a signed description on. With a `client` or read-only credential it passes on no other, and a caller with such a credential loses its connection if it shows a newer one without the signature. A server with a new or an old disk may start from an old description. Until
it has heard from three peers, which tell it of the newest first, it serves nobody: it takes no log entry or forwarded operation, grants no lock, shows no inode and evicts no client.
It only reports on itself and its sessions, for `sixfold status`. A server that starts also asks another set,
in case its whole set is new or was away. If every disk of a volume goes back to a backup, `sixfold volume show` hands the revocations out again.

**A server has one credential.** The description names the credential of each server that has been replaced, added or revoked, and all that server's earlier
ones are refused, whether or not the administrator's folder still has them.

The administrator's folder may be restored from a backup. `credential revoke` and each `volume` command first learn what the servers have. If two copies of the
folder were forced to make changes while the servers were out of reach, a server refuses whichever description comes second, until the next such command merges the
two. To revoke a credential that was issued after the backup, put a copy of its file in the folder.

**Nothing unsigned is believed,** except the volume file that you give a node yourself. If a volume is from before there were signatures, `sixfold volume show` signs its
description and hands it out. Until then no mount can start with `--server`, and a server breaks off with each peer that has further unsigned revocations.
If the administrator's file lacks those too, the command names the servers, and says which file to check and copy.
