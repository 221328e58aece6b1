# One record for each node, and a kernel that can be simulated

Status: current.

The mount's state has one owner, and reaches the kernel through one trait.

## The problem

[The earlier split](mount-structure.md) gave each quirk its own table of nodes, its own lock and its own idea of when a node was
forgotten. Sizes needed pages, pages needed handles, and file locks needed all three, so constructors took seven arguments and eleven
fields were filled in late. No test could run any of it without a real kernel, and half of the known bugs were there.

## Options

| Option | Verdict |
|---|---|
| Keep the models apart, and pass more references | Page leases and notices call each other, so the references would form a circle |
| A pure state machine for each node, with events in and actions out | Each wait in the middle of a request becomes a state to write by hand. Not built |
| **One `Mount`, one table of records, and tasks as before** | **Built.** A rule's part of the record has private fields, so other rules can only call its methods |

`Mount` holds a `Client` and a `dyn Kernel`, and nothing else that leads outside. The tests in `crates/fuse/src/tests` give it the
simulator's client and a twin of Linux's FUSE client: the inode's lock, page locks, discarded replies, write-backs that a truncation
holds back, and threads that wake late. The twin has one file. It knows nothing of names, file locks or `/proc`.

## The size

We meant the crate to lose a quarter of its 8,253 lines. It ended slightly larger, at about 8,500. Twins, watches, process trees and callers from
other namespaces went. But notices, page leases and lost locks each took up to twice their estimates, and probing and asynchronous
pieces were in no estimate. What could still go serves a promise on older kernels or on mounts without privilege, or saves time.
