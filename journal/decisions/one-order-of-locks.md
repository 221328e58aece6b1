# The mount takes its locks in one order

Status: current.

[The order](../../docs/design/waits.md) has the mount's locks, the kernel's and the page lease.

## The problem

Testing found three deadlocks: [a read into a mapping](../bugs/mount/read-into-mapping-beside-ftruncate-hangs.md),
[a copy](../bugs/mount/copy-within-a-file-hangs-it-for-good.md), and [a truncation after an outage](../bugs/mount/stores-without-a-lease.md).
Each wait had its own argument for why it ends. Two of the circles went through a kernel lock that no line of the mount names.

## The options

| Option | Verdict |
|---|---|
| A time limit on every wait | It turns each hang into a false error, and hides the next circle |
| A library that finds circles among mutexes | It sees neither the kernel's locks nor a wait for a condition |
| Add every lock to the model of pages | The model has one file and one page, and had left out all three calls |
| **Rank the locks, and assert the rank at each wait** | Built. A wrong wait fails any test that reaches it, whether or not the circle closes |

A task's rank is a thread-local that is set while its future is polled. A release build has none of it.

## What we got wrong

The order leaves out a process's address space, which a fault holds and a write waits for. Only another machine's lease can close a circle through that.
[One did](../bugs/mount/barrier-behind-a-fault.md). No assertion sees a lock that outlives its task, as a cover and a truncation's lease do, so each of those needs an end of its own.
