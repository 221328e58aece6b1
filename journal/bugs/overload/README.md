<!-- Written by scripts/generate-docs. Edit the files in journal/, and run it. -->
# Bugs: the network, overload and slow servers

## Behind a known issue or a limit

- [A server that limped kept its work, and everybody went at its pace](limping-server.md)
- [A large write over a slow link failed with `EIO`](slow-link-fails-large-writes.md)
- [In an overload some machines got a fraction of the others' turns](unequal-shares.md)

## The others

- [A small append waited over a second behind its mount's own streams](append-behind-streams.md)
- [A burst of small reads froze servers](burst-of-small-reads.md)
- [The cache held up to 256 times what it counted](cache-outgrows-its-limit.md)
- [Servers that started under a crowd counted as down](crowd-of-hellos.md)
- [The deadline of retries failed calls in an overload](deadline-fails-an-overload.md)
- [The gate held calls back from servers that had no load](gate-holds-calls-back.md)
- [A server's own hiccup ended a home's lease](hiccup-ends-a-homes-lease.md)
- [A far server or a hung disk kept its work in a busy set](limping-in-a-busy-set.md)
- [Two ways in which a sound home lost its locks](long-turns-and-late-welcomes.md)
- [Nothing held back an overload by mounts that were streaming](overload-by-streams.md)
- [A heavy overload failed calls, ended healthy leases and outlasted its load](overload-fails-calls.md)
- [Overloaded disks starved a read, and then failed it](overloaded-disks-fail-a-read.md)
- [An overloaded home asked for too short a lease, and lost its grants](overloaded-home-loses-its-lease.md)
- [Publishers starved in an overload once homes locked their files ahead](publishers-starve-with-locks-ahead.md)
- [A server that had recovered stayed the laggard, while another limped](recovered-server-stays-the-laggard.md)
- [A mount rested although its servers were idle](rest-at-idle-servers.md)
- [A restarted server took over a minute to answer](restart-walks-every-lock.md)
- [A storm of refused tickets](storm-of-refused-tickets.md)
- [A mount's own writes cost it its open files, its file locks and its connections](writes-crowd-out-pings.md)
