# A cut outside a turn takes the lease

Status: current.

## The problem

A kernel that takes a smaller size zeroes the end of the last page, and waits for that page's lock. If a fault has it, and the file then grows, the waits form a circle:
the notice needs a raise, the raise the cut, the cut the page-in, and that the leader. The mount confirmed the notice without the size, so a mapping missed an append. That was `raise-behind-cut`.

[A turn](holds.md) prevents it. But a cut can come later than its turn: after a gap, a rival truncation, a `chmod`, or a misplaced append.
A page under a shared lease is then served from memory. One that could take a store cannot be.

## The options

| Option | Verdict |
|---|---|
| Fail every page-in that holds up such a cut | Tried first. Three machines that store into one page and truncate it got 7 `SIGBUS` in 2,147 stores |
| **Cut only under the exclusive lease** | Built. The file cannot grow meanwhile, and the page-in shares the lease. The same load got none in 836 stores, on a busier machine |
| Take the lease for cuts inside a turn too | The notice would have to be confirmed first, so `FIONREAD` would be wrong after a plain truncation. Not built |
| **Fail a page-in only if the cut would zero bytes that others have been shown** | Built, for what the lease cannot cover. It turns the last wrong bytes into an error |

[We had turned the lease down](appends-wait.md#what-is-left) because every machine would take it after every truncation. Turns have ended that. It is needed only outside a turn,
and for a size inside a page: a page wholly beyond the end is answered without the leader. So a database's truncations take none.

A file that is open only to read [needs a lease too](../bugs/mount/store-beside-a-cut.md):

| Option | Verdict |
|---|---|
| The exclusive one, once the file has had a page-in | Built, but not enough. In the simulator it failed a first fault, and a read-only credential cannot take it |
| The exclusive one for every reader | Not built. A plain reader that died just then would stop writers for 7 s |
| Only a shared one, with the last page read ahead | Tried. It passed the simulator, but a machine that keeps storing overtakes such a read: one page-in waited 7.9 s, and 19 of 5,611 real loads failed |
| **The shared one where the exclusive one is not taken** | Built |

## What we got wrong

- At first any node that would need the lease counted its cut as put off, also if no cut was due. Its notices then stopped waiting for a writer to wake, and a simulated kernel ended a read early.
- The simulated fault had two tries. A truncation waits for the page twice, to zero it and to drop it, and Linux's fault has three.

## What it costs

- Two commits for such a cut, and the kernel keeps the larger size until it has the lease. That lengthens the moments of `cut-without-a-hold`.
- The first `open` with `O_RDWR` waits for a cut that is under way.

## What is left

The file can still outgrow a cut if the lease is lost or refused, or if a machine with unsaved stores lengthens the file inside its own turn. That machine can neither wait nor give its lease up.
A load can then get `SIGBUS`, but no wrong byte. That keeps the name `raise-behind-cut`. Its test passed on the usual 40 seeds, which nearly had us delete the entry, and failed on 4 of the first 217.
