<!-- Written by scripts/generate-docs. Edit the files in journal/, and run it. -->
# Bugs: healing

## Behind a known issue or a limit

- [A write failed because its fifth server could not catch up](laggard-cut-off-from-a-source.md)
- [One undecided write kept two new disks from being rebuilt](two-new-disks-wait.md)
- [Two processes that have each had a server's address take each other for old](two-processes-one-server.md)

## The others

- [A file under steady random writes never heals](busy-file-never-heals.md)
- [Garbage collectors crowd a server's table of locks](collectors-locks.md)
- [One flipped bit in the kept description stranded a server](damaged-kept-description.md)
- [A home that was refused all leases kept its callers waiting](home-unaware-that-it-lags.md)
- [Two disks that had once been lost together left later writes undecided](intact-store-forgets-its-evidence.md)
- [Tidying up while a server is down](long-outages.md)
- [A staggered start made the backup of a crash useless](recovery-at-a-staggered-start.md)
- [A snapshot stopped the writes that need a relay](relay-without-eras.md)
- [A repair that writes needed waited for a full disk](repair-waits-for-a-full-source.md)
- [A repair that writes needed waited 10 s for a hung disk](repair-waits-for-a-hung-source.md)
- [A restarted server was still passed over when it was back](restarted-server-stays-a-laggard.md)
- [A server that returned to full drives never healed](returning-server-never-frees-its-drives.md)
- [One ruined inode keeps a rebuild from ever ending](ruined-inode-stops-a-rebuild.md)
- [Garbage collection beside ruined inodes](ruined-inodes.md)
- [Entries that never settle made a rebuild take hours](ruins-wait-in-turn.md)
- [A salvage copied no kept versions](salvage-drops-kept-versions.md)
- [A snapshot stalled two rebuilds for good](snapshot-stalls-two-rebuilds.md)
- [A sound inode is called ruined, and a rebuild ends without it](sound-inode-called-ruined.md)
- [A tombstone that is older than its file deletes it](tombstone-before-birth.md)
- [Two new disks and a recovery waited for each other](two-lost-disks-wait-for-each-other.md)
- [A new disk and an old one left a set read-only](two-rebuilds-stall.md)
- [One broken link and one bad disk failed writes](unsound-fifth-server.md)
- [A write gave up on its fifth server, although the repair was getting on](writes-give-up-on-a-repair.md)
