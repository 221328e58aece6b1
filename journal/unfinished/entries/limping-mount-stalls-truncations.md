# A mount that reached only four servers held truncations up for 17 s

**Found by** six mounts that rewrote a file as `>` does, while a seventh appended to it and reached only four servers. Their slowest `open` took 17.1 s if that mount was hard,
9.7 s if it was not, and 9 s if it only lost large packets. Had it been cut off altogether, they would have waited 0.3 s.

**Cause.** The stuck append had the kernel's lock, so its mount could take no hold. The mount still pinged, and so got the 8.25 s that a long write may need, again in each turn.

**Fix.** A mount gives its hold up once a call with that lock has waited for 1 s, and it misses a server. The slowest `open` then took 1.0 s, and 1.5 s with large packets lost.

| Other cure | Why not |
|---|---|
| Give up at once if the set cannot be written from here | A mount that loses large packets reaches five servers at most moments |
| Give up after 0.3 s, as beside a fault | That is shorter than the change to another home. A server's crash would cost sound mounts their positions |
| Give up after 1 s, whatever is missing | So would an overload |

**Cost.** The stranded append, if it lands at all, leaves a position that counts from the old size. That is the limit `append-position-after-a-pause`.

**Test.** `a_hard_mount_that_reaches_only_four_servers_holds_no_truncation_up_for_two_seconds`.
