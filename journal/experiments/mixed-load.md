# Hunting hangs with a mixed load

Eighteen threads in six processes, on three real mounts, make random calls on one or two files. Each call is timed.

The load is `posix/mixed_load` among the cluster's tests. A model wrote it and ran it, on a debug build and three cores.

## What it found

| Mix | What happened |
|---|---|
| Hidden `utimensat`, `setxattr`, appends and truncations | [A stall of 10 s](../bugs/mount/hidden-utimensat.md), fixed |
| Hidden writes from mappings, on two files | [A deadlock](../bugs/mount/covers-wait-for-each-other.md), fixed |
| Hidden truncations and writes from mappings, on two files | [A wait of 5 s](../bugs/mount/hidden-truncation-keeps-its-lease.md), fixed |
| Stores and long writes | [Starvation](../bugs/log/long-write-starves.md), fixed |
| Asynchronous reads into a mapping, and stores | [A mount that hung](../bugs/mount/reply-waits-for-a-page.md), fixed |

Each took two to four kinds of call. The mix of all 23 kinds showed none of them in a minute: it makes about 150 calls a second, and few of those meet their partner.
So most runs draw two to six kinds, and whether they are hidden, long or interrupted.

## What is open

**`ring-append-stall`.** On release 0.2.0, a page-in under a shared lease waited 7.8 s while the other two machines' appends and truncations went on. Its machine's appends and truncations waited as long, beside a closing gate.
A trace showed that [notices overtook each of its tries](../bugs/mount/overtaken-behind-a-lease.md), which is fixed.

What is left under that name takes hidden writes from mappings of two files. In one of ten runs beside truncations, on overloaded cores, two mounts each kept one file's lease for 2.7 s while a page-in waited for the other's.
Eight runs with a trace did not repeat that. They had recalls that lasted up to 0.6 s, and calls of up to 3.8 s.

**A write that once hung for a minute** on a page lease did not come again. [That circle](../bugs/mount/barrier-behind-a-fault.md) would explain it.

## Not tried

Faults of servers or mounts beside the load, and hundreds of threads. Nothing checks the files' contents.
