# A mount that dozes at the sets that it does not use

Status: not in the product. It was built and taken out again, and is kept as [a patch](dozing.patch). The rest of this page describes that patch.

Once it was exact it missed its figure, since a set with a followed directory still got half of the pings. It also cost the first call after a rest a round trip, which two tests of round trips forbid or count.
Try it again once a mount can make its kernel forget the directories that no process uses. Until then an idle mount sends nine pings a second to each set.

## The problem

Every mount pinged every server three times in 2 s, for as long as it was mounted. 5,000 mounts and 96 servers would exchange 720,000 pings a second while nobody works, and spend dozens of cores.
To connect only on first use does not cure that. A mount follows each directory that its kernel knows, so one walk of the tree ties it to every set for good.

## The options

| Option | Verdict |
|---|---|
| One server passes a mount's ping on to all the others | Keeps the work for each session, adds traffic between all servers, and makes every vouch depend on one of them. Not built |
| Longer vouches for idle mounts | A dead mount would hold a `chmod` or a move up for as long. Not built |
| Ping only three servers of each set | Halves the cost, which still grows with the servers. Not built |
| Say goodbye to a set that is not used | `getcwd` would be stale after another machine's move, and each directory would have to be read again. Not built |
| **Keep the connections and the references, and thin out the pings** | Built, in `session/dozing.rs` |

The last rests on what a ping is for. A lease may lapse and be revived. A vouch lets a holder know when to make its kernel ask, and for a directory there is no way to do that in any case:
what keeps `getcwd` right is that the server waits for the holder's confirmation. So only open files need frequent pings.

**The first build guessed wrong, and pinged one dozing server in turn whatever the mount followed there.** A ping also finds a machine that has lost power, and with it the references.
With four such machines in a set, `getcwd` missed a move until the next ping. A followed directory therefore needs a ping to each server within the 2 s that a server waits when it starts.

## The rules

1. A mount dozes at a set after 20 s with no call, notice or open file there, if all six servers answer and it holds no file lock anywhere. It tells them so, and gives up its leases.
2. Every 1.3 s it then pings each server of a set in which it follows a directory, and one of all the others in turn. A lost connection, a notice or any use wakes the set.
3. A server waits 0.3 s for a dozing holder to confirm a notice, and deletes files without waiting for its pings.
4. So a mount that wakes reads nothing from the set until four servers have answered a ping. Its model loses an open file without that.

## What it gains

In the simulator an idle mount sent 9 pings a second to each set. It now sends 4.5 to each set in which its kernel knows a directory, and 0.75 to all the rest together.
**So the goal of two packets a second is not met**, and a mount that has walked the whole tree saves only half. The next step is to have the kernel forget directories that no process uses.

## What it costs

- The first call after a doze waits for a round of pings.
- A mount that is lost while it dozes holds the next change of one of its directories up once, for under a second, and keeps its connections until its next ping is 30 s late.
- In a set in which the mount follows nothing, a machine that has lost power may be noticed only when the set is next used.
- A mount that doubts its clock never dozes, since a server's clock is no witness after so long a gap.

**A mount still connects to every set when it starts.** Otherwise all of a farm's handshakes would fall into a job's first second, and new directories would be placed without knowing the sets' room. Those connections now cost only memory.
