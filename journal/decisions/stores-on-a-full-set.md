# Stores on a full set

Status: current.

## The problem

A full set refused write-backs, which lost their stores and killed the node. `munmap` could not say so. A mapping that filled six small disks took 46,016 stores, and 39,168 were saved.
SQLite could not even read in WAL mode, since each reader stores into the index of its log.

A local disk refuses the store itself, in the fault that makes a hole's page writable. FUSE sends no request for that, and a page-in does not say whether a store follows.

## The options

| Option | Verdict |
|---|---|
| Fail every fault in a file that is open with `O_RDWR` | It stops loads, and SQLite. Not built |
| Fail only those in holes, as tmpfs does | It still kills a program that only reads a sparse file. Not built |
| Keep refused stores in the mount, as in an outage | The mount would keep its lease, and no other machine could read the file until somebody made room. Not built |
| Let write-backs use the reserve's first quarter | Built. That saves what has been accepted, and lets SQLite read. Alone, it only moves the edge |
| Fail a fault in a hole once its node has stored on the full set | Built. A program that only loads is never refused |
| Sweep a node after so many pages of zeroes | Built. The kernel may keep stores for 30 s, so nothing else shows in time that a node stores |

The sweep comes after a quarter of the set's room, which a roomy set never reaches. Pages of zeroes stand in for holes there, because to count them costs no request.
The refusal asks the leader for the true holes, since SQLite's index has zeroes that are allocated.

## What it costs

- A full set takes up to 1 MiB of stores from each mapped sparse file, out of the room for names and file locks.
- A program that has stored into a file on a full set gets `SIGBUS` for a load from one of its holes too, after two waits of 6 s for room.
- Loads from the holes of a file that is open with `O_RDWR` drop its pages after each 1 MiB, or more while the reserve lasts.

## What is left

Stores are still lost once that part of the reserve is gone: if others fill the set while several machines have many unsaved stores, or a program goes on from one sparse file to the next. That stays in `silent-munmap`.

The three tests of mappings in `faults/full.rs` failed before this change.
