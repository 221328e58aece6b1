# A mount whose large packets vanish keeps its page lease

Status: open.

[A check under faults](../../experiments/checking-the-fixes-of-0.3.md) met a write of 13.07 s, while another mount lost every packet of over 1,500 bytes. Its load truncates and punches holes in files that all mounts have open, which takes the exclusive page lease.
That run's logs are gone, so what follows is a cause that fits, and not a trace of that very write.

## The cause

The lease lapses only if its holder falls silent, or says that it has given the lease up. This holder does neither. Its pings get through on each connection until a large message jams it, and it then connects again.
Its call under the lease waits behind its own large writes to that file, and the lease is ended only once that call has returned.

In the simulator, with 24 seeds each, another mount's write took:

| The holder | The write |
|---|---|
| Gives the lease back at once, with large writes stuck on another file | 0.27 to 0.35 s |
| First makes a small change, with large writes stuck on both files | 21.3 to 24.0 s |

## A wrong guess

The log had an `EndPageLease` that was still waiting. A file lock is given up if its unlock takes 2 s, and a page lease has no such limit. So we added it. No figure above changed, and we took it out again.
It may still be needed once the longer wait is gone.

## What a fix needs

The holder must give the lease up while its call is still under way, and cannot count on hearing the recall.

- With no page served, that costs nothing but a second lease: rule 14 of [page leases](../../../docs/design/pages.md) already has a call hold the next one. `PageLease::forfeit` does not tell the servers so.
- With unsaved stores it loses them, as a silence of 7 s does. The holder must sweep first. A holder that is slow but goes on saving must keep its lease, and a test demands that.
