# Seeing from the mounts, evicting by lease, and checking a moving tree

Status: current.

`top`, `evict`, `fsck` and metrics.

All figures are from one 32-core virtual machine with a load average of 60 to 100, in the development profile. They
are rough.

## Where `top` gets its figures

The first thought was to count in the servers. But the design has moved what an operator wants to know out of their
sight. A read from a cache sends nothing. A hot file's records all come from one combiner, whoever asked for them.
A server cannot tell how long a program waited, and it knows inodes by number only.

Two other ways were weighed and not built. `top` could call every mount, but then 600 render nodes need an open port
and a list of addresses. Or it could name inodes by searching the directory of their birth, which fails after a rename
and takes locks on the very directories that are in trouble.

So a busy mount leaves a small report with one server each second, over the session that it has. The mount already
remembered paths for its log, which gave the names for nothing. The price is that users of the library are unseen, and
that a request which never ends is never counted; the servers' own waiters are shown for that case.

Files are ranked by time spent, and not by requests, because the question is why something is slow, and every path
walk makes cheap requests of the directories above it.

Counting a request takes 100 ns in a loop by itself, and all but one reading of the clock comes after the kernel has
its answer. On the cheapest request, a cached read of 64 bytes with program and mount pinned to one core, the mount's
CPU time was 7.25 µs without it and 7.63 µs with it (medians of 15 alternating runs of 30,000; ranges 5.29 to 7.51
and 5.54 to 7.84). That is one pair of processes, so I cannot say how much of the gap beyond 100 ns is real.

## Metrics

A histogram is 26 doubling buckets in a plain array, so the cores count without atomics or a metrics library, and
the same type travels in the reports. Latency has one histogram for each mount, with only a count and a sum for each
kind of call: 600 mounts, 20 calls and 28 series each would be a third of a million.

The dashboard's test first failed for a reason that I had not foreseen. It wrote one file from two mounts, to make lock
waits. After a minute there were still no percentiles: the file had gone to its combiner, and no lock was granted at
all. The test now passes new files between the mounts. For an operator it means that a quiet graph of lock waits does
not show that no file is contended.

## Eviction

Freeing the client's grants at once would be wrong, since it may not have heard and would go on answering reads from
its cache. Eviction therefore only closes the session and refuses new ones. The ordinary lease does the rest, so there
is no new safety argument. A new session normally frees the old one's grants, so the refusal has to come before that.

The ban was at first in memory, [which did not hold](../bugs/security/evicted-mount-comes-back.md). Writing it to disk would have added a kind of log entry for something that a remount makes
pointless. Instead the client is told, and never calls that server again, which covers a restart of every server unless
the client was also cut off throughout. Evicting a client that held a `flock` took 5.8 s, and the waiter had the lock by
then or within a second.

## fsck

It needs no snapshot and stops nobody. The first version took a census twice, and reported what both showed. With one
thread renaming a directory back and forth, it never called a sound volume clean in 60 s. The directories' heads and
listings are read at different moments, so I take it that each census had phantom faults, and nearly always one in common
with the last.

Now the suspects can only dwindle: while the volume changes, a problem must show in every census, and the counts of
a directory that has changed are not judged. That went too far the other way. A planted leak was missed, because servers
that have just started call every file open, so it was not among the first suspects. The rule is now that a census which
finds the volume unchanged is believed whole. So the check is exact on a quiet volume, and on a busy one says how much it
could not judge.

After every server and mount was killed in the middle of `sixfold bench rename` on eight mounts, the first census showed
at least 22 problems. The servers had tidied all of them within 4 s.

A quiet volume of 100,000 files took 7.4 s. Under `sixfold bench peak` on 100 mounts, three checks called the volume clean,
with 400 to 2,000 inodes changing; two more gave up on a silent server, with the load average above 120. What a check
costs other clients is not known: at that load, runs in which it had ended before the work began were slow too.

## The runbook's rehearsal

On six servers and eight mounts I emptied a server's folder, replaced a server at a new address, evicted a client, and
killed every process at once. That last is not a power cut, since the page cache survives; the simulator covers lost
writes. On six 400 MB disks, writes got `ENOSPC` after 1.5 GB, reads went on, and a write succeeded 6 s after five files
were deleted. Slow disks and adding a set were not rehearsed here.
