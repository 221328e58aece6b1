# Why there is more than one verdict on a server's health

Status: current.

A review counted seven ways round a slow server, and [hand-overs](hand-overs.md) made eight. We set out to replace them with one verdict, and to delete each only if its tests passed without it. **None was deleted.**

## What each one is

Only some judge a server. The others judge nobody, and carry a message round one broken link.

| Mechanism | It knows what no other can | Switched off, in the simulator |
|---|---|---|
| Liveness, and silence, which drives it | That this client gets no answer. A verdict of the peers cannot see a mount's own link | Not tried: nothing else notices a dead home |
| The laggard | That one server's link, disk or processor is far worse than its peers' | [Calls of 2 to 8 s](limping-servers.md), when it was built |
| Hand-overs | That a home has a queue, in a set where all have one | [Beside a slow server, the p99 is up to two fifths higher](hand-overs.md#on-real-processes) |
| A stuck sync | That a disk hangs, while broken links keep the peers from agreeing | 7 of 24 cases fail, with calls of 4.5 s |
| A late sixth server | That a new lock need not wait for it | Its three tests pass |
| Surrenders | That a release has missed a healthy server | All 10 cases fail, with writes of up to 2 s |
| Relays | What a server's peers say, through a mount | A server without peers stays behind |
| Roll calls | The same, about revocations | A set whose servers cannot hear each other stops |
| Standby links | That a connection is dead, and its server is not | Not tried |

The review had left out the two rules about stuck and late servers. The second could go by its tests, since the laggard and the first cover their faults. We kept its five lines: without them every new lock would wait for a server at half speed,
which is no laggard in a busy set. That cost has not been measured.

## The options

| Option | Outcome |
|---|---|
| The peers' verdict for everything | It ends a home's leases and moves all its work, so it must not strike a home that is merely popular. And it needs the links whose failure half of the table is about |
| The home's own verdict for everything | Its word does not get out over a link that loses packets, and it cannot give up a lock there |
| Delete the hand-overs | They won on real processes |
| **Divide the causes between the two** | Chosen, but the peers' half is still a patch. A queue is the home's to judge, and a delay that its queue does not explain is the peers' |

Today the peers judge nobody in a busy set, and a home there takes a slow link for a queue or, with few callers, does nothing. [The patch](../bugs/overload/limping-in-a-busy-set.md#a-third-try-the-server-probes-itself) changes that.
In a set with no queues the peers also report a starved server, which is quicker than a hand-over and needs no crowd.

## Waits that no verdict shortens

These known issues were read or traced for the same purpose, and stay.

| Issue | Why |
|---|---|
| `lost-home-leaves-no-slack`, `server-fails-twice` | The wait is the home's lease, and [a shorter one slows healthy reads](../experiments/faults-under-the-peak.md#what-would-shorten-it) |
| `silent-holders-add-up`, and a `chmod` of 1.01 s beside a silent reader | The wait is a mount's vouch of 0.85 s. A shorter one needs more pings from every mount |
| `slow-rolling-restart` | On a quiet machine the longest call took 0.31 s. It is a want of processors |
| `early-erofs` | One test demands that a refusal is repeated at once, and the other that it is not. The mount cannot see since when the kernel has held a call |
| `slow-link-holder` | A mount learns that its link is slow only from the write that holds the lock. Sending every first large write through the home would cost all others a hop |
| `jammed-holder-keeps-its-lease` | [Its fix](../bugs/mount/jammed-holder-keeps-its-lease.md#what-a-fix-needs) is in the page leases, and was not begun |
