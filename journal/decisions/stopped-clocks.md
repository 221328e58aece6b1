# A clock that stands still

Status: current.

## The problem

A hypervisor may stop a guest's clocks while it pauses the guest. In the simulator such a mount read old data for the rest of a lease.
The fence of a lost file lock and the vouches for notices rest on the same clock.

## Options

| Option | Verdict |
|---|---|
| Count on the host's PTP clock | No round trip. Not built: our machines have no such device, so it could not have been tested |
| Take no leases and keep no locks | Every read loads a home, and file locks and notices would each need a cure of their own |
| Before each request, learn from a pong how much time has passed | Chosen |

The client adds what it has missed to its own clock. Every mechanism then sees an ordinary pause, which they all handle already, and none of them had to change.
It costs one ping for all the requests that are waiting, which any server answers from memory.

On loopback, on an overloaded machine, the median cached `fstat` took 58 and 205 µs in two runs with the check, and 11 and 12 µs with `--trust-clock`.
A small write took 1.7 and 2.0 ms against 1.4 and 1.6. A time namespace gave the mount its foreign clock. Only the simulator has stopped one.

## What we got wrong on the way

- **A jump forward is not always safe.** We first meant to assume a long stop whenever no pong could tell. But a write is reported as failed once its deadline has passed by this clock, so a false jump could
  let it land afterwards. The clock now moves only by what a server has shown. Without a pong the request waits 6.9 s, by when all has run out.
- **A change may be under way during the stop.** Forwarded, it misses its deadline, which is on the home's clock. But it could take the inode's lock afresh. So a ping goes ahead of each request for a lock.

## Servers on the same kernel

These are paused with the mount, and need no check. Addresses do not show that, because of network namespaces, and clones of a snapshot share a boot id. The clock itself does:
each pong's time lies between the sending of the ping and its arrival. One pong outside that range turns the checks on for good.

One server can share a mount's kernel while five do not. Its pong then proves nothing, and at first we counted it.
To count no such pong was wrong too. When one of six moved away, nobody could deny its claim of a stop, and calls to that home waited until they failed.
So they count where two of each set are on that kernel, since no set can then write during a stop.

## Homes

A home is a client too. In the simulator, one that was paused with its clock served old bytes until it heard from its peers.

| Option | Verdict |
|---|---|
| Wait for the pong before each forwarded call | Every write pays a round trip. A home that is cut off would hold its callers for 6.9 s, where it declines within a second |
| Run each call, and hold its answer back | Answers and leases that were made before a jump would have to be unmade |
| Ask a peer whether each inode's grant stands | A second mechanism, which leaves the deadlines of forwarded writes on the stopped clock |
| Restart the server after a stop | A live migration of 50 ms would cost a restart |
| **Keep a call in its inode's queue until the pong** | Chosen. The lock lapses there as usual, so every other rule still holds |

A write runs at once, since five servers accept its entry only if the lock has stood. If it sends none, as when it is refused, it goes back to wait and runs again.

We first thought that `check_clock` ahead of each call would be all. Four more things were needed, and the tests fail without each.

| Without | What happened |
|---|---|
| Passing over the pong of its own server | A stale read |
| Holding back renewals too | A reader's suspended lease was revived, and gave old bytes |
| Telling callers of the added time, in pongs | Every deadline looked passed from then on, and one append took 97 s. To add it at the home would revive old deadlines |
| Putting off the leases that it has given by the same time | A home is a grantor too. Two peers' clocks leapt by 0.3 s, it took that for a stop of its own, and a write passed a lease that still stood |

We also took the client for healing and garbage collection to need nothing. But it reads whether an intent is left before it forgets a transaction, so it doubts too.

With every server doubting, one of 49 older tests stalled for over a second. Only the first peer that a new home had heard could vouch for its time, and that one's clock ran 3% fast.
Now the first three can, since no lock is older than those. Beside such a clock a read still goes without its lease now and then. The random seeds have no server that doubts.

The server's own clock never jumps. A stop only makes it keep its clients' grants longer, and a jump would spread from pong to pong.

Six writers and three readers used one file, with each server in a time namespace of its own, on loopback. These are two runs of 4 s, with mounts that trust their clocks.

| | With `--trust-clock` | Without |
|---|---|---|
| Writes a second | 1,901 and 1,834 | 1,769 and 1,686 |
| A write's median, in ms | 2.46 and 2.59 | 2.52 and 2.64 |
| Its 99th percentile | 8.8 and 8.8 | 10.9 and 11.2 |
| A read's median | 2.08 and 2.18 | 2.54 and 2.57 |

## Not covered

What the kernel answers without a request in the moment before the next pong.
