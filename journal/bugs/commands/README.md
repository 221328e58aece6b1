<!-- Written by scripts/generate-docs. Edit the files in journal/, and run it. -->
# Bugs: commands, formats and upgrades

## Behind a known issue or a limit

- [`drive add` took a bare mount point, and `drive drain` refused a converted folder](drive-commands-misjudge-folders.md)
- [`status` forgot the files beyond repair at a restart](status-forgets-damage.md)

## The others

- [`backup close` deleted a rescued folder named `client`](backup-close-deletes-rescued-files.md)
- [Backups that needed a mend did not open](backup-needs-a-mend.md)
- [A backup from different moments opened, and failed its readers without a word](backup-unreadable.md)
- [Some commands failed when they were run again](commands-not-repeatable.md)
- [A damaged index does not raise `SixfoldDiskIsDamaged`](damaged-index-raises-no-alert.md)
- [`evict` reported a failure while two servers were down](evict-fails-with-two-down.md)
- [The reason for a server's end was not its last line](fatal-reason-was-not-the-last-line.md)
- [A salvage forecast no loss from stores that had lost their fragments](forecast-ignores-damage.md)
- [A salvage that left a set empty forecast no loss](forecast-of-an-empty-set.md)
- [The manual's steps left drives out, and did not fit the package](guides-ignore-drives-and-the-package.md)
- [`heal` waited without saying why](heal-does-not-say-why.md)
- [Opening a backup in place destroyed a version, and three smaller faults](in-place-open-destroys-a-version.md)
- [One credential could take more memory than a server had](limits-beyond-the-memory.md)
- [`sixfold locks` left waiters out, and did not say so](locks-hides-waiters.md)
- [`locks` missed a file lock that had just been granted](locks-lags.md)
- [`locks` showed a file of another volume](locks-of-another-volume.md)
- [`locks` showed another file under a bind mount of a subdirectory](locks-under-a-bind-mount.md)
- [Servers that were cut off said that they worked](metrics-miss-cut-off-servers.md)
- [Metrics that idle sockets could silence](metrics-server.md)
- [A server of 0.2.0 did not learn that it was too old](old-server-runs-on.md)
- [`backup open` reported success for a backup that was not whole](partial-backup-reports-success.md)
- [A refused seal left a part of the tree immutable](refused-seal-seals-half.md)
- [A server that was restarted at once found its port taken](restart-finds-its-port-taken.md)
- [The guide's loop restarted the next server although `heal` had failed](restart-loop-goes-on.md)
- [`volume show` published a slip in the volume file](show-publishes-a-hand-edit.md)
- [A full set was healthy, and hung disks raised no alert](status-and-alerts-missed-trouble.md)
- [`status` and the alerts counted servers that could not work](status-counts-servers-that-cannot-work.md)
- [`status` called a volume safe on old evidence](status-on-old-evidence.md)
- [`status` said to wait for a folder that needed a salvage](status-says-wait-for-a-salvage.md)
- [`status` counted a server with an empty or hung disk as a full voter](status-too-hopeful.md)
- [The forecast of a take-back hid an overwrite](take-back-forecast-hides-an-overwrite.md)
- [A stray signal ended a service for good, and an automount would hang](units-and-automounts.md)
- [The logs named only the first of the files that a salvage left unreadable](unnamed-losses.md)
- [`evict`, `fsck` and `heal` failed while an added set had not been started](unstarted-set.md)
