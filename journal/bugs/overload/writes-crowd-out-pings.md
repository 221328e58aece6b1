# A mount's own writes cost it its open files, its file locks and its connections

**Found by** the independent review of 4a7cdd4.

**How it showed.** Sixteen threads wrote 1020 KiB each over 10 Mbit/s. The servers deleted the mount's open unlinked file, and gave its `flock` to another
machine. With 600 threads on 1 Gbit/s, the mount lost about a hundred sessions in 45 s, and hundreds of writes got `EIO`.

**Cause.** Only each inode's log entries were limited, not their sum. Pings queued behind them, and a server counted only pings as signs of life. At 64 MiB
unsent the transport dropped the connection, and the recoveries that followed filled the next one.

**Fix.** Three parts, which [the design](../../decisions/credits.md#credits-and-the-bulk-connection-in-detail) describes.

- A write spends credit before its first try. The credit belongs to the call and not to the log entry. So it also covers forwarded writes and the recovery of the
  call's own entry, and no holder waits for credit while others wait for its lock.
- A server counts every request as a sign of life.
- No limit helps if one entry alone takes longer than the timeouts. So the transport tells the server of a request that is arriving slowly, and the server tells the client.

**Cost.** One new reply. A mount has at most 16 MiB of large writes under way to a set, and only one until the first has been timed. The effect on a fast link was not measured.
A home spends no credit on the writes that it runs for others. Those are limited by their own mounts' credit and windows.

With the [ring](../log/large-entry-on-three-servers.md), 600 writers on 1 Gbit/s wrote 47 MB/s with no error and no lost session.

**Tests.** `farm/streams/writers.rs` in the simulator, which has gained slow uplinks.

**Tried against the fix.** Eighteen writers of three sizes ran in each locking mode, on fast and slow links, while servers died, paused, filled up or hung, connections broke, and the mount paused. In 48 runs no call failed or starved.
Slow links [still failed writes](slow-link-fails-large-writes.md) in three other ways.
