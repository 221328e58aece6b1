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

## Not covered

A server in a paused guest, and what the kernel answers without a request in the moment before the next pong.
