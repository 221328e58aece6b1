# What became of the bugs that we had admitted

At e036ebb7, a model read the manual and this journal for failures that they admitted and the known issues lacked. It found 126, and 16 places where the manual contradicted itself.
Other models then gave each a verdict. A row with several cases has the verdict of its main one, and its test may show only that one.

| Verdict | Rows | Meaning |
|---|---|---|
| fixed | 22 | Its entry has the fix and the test |
| listed | 60 | It is a known issue, in whole or in what is left of it |
| impossible | 6 | The journal has an argument that no implementation could do better |
| no bug | 24 | It breaks no promise. Most of these were judged by reading |
| not reproduced | 7 | We tried, and it did not show |
| open, untried | 7 | Nobody has settled it, and no test shows it |

## The rows

### Lost data

| Row | Verdict | Evidence |
|---|---|---|
| munmap-before-commit | fixed | [A write-back is answered once it is committed](../bugs/mount/munmap-returns-before-the-commit.md). A cut-off mount's is [`silent-munmap`](../../docs/known-issues.md) |
| lock-file-saves-no-stores | fixed | [Any unlock saves its process's stores](../bugs/mount/lock-file-saves-no-stores.md) |
| unsaved-stores-dropped | listed | [They outlast an outage now](../bugs/mount/unsaved-stores-dropped.md). The rest is [`silent-munmap`](../../docs/known-issues.md) |
| read-into-mapping | listed | [`read-into-mapping`](../../docs/known-issues.md) |
| ring-position | listed | [Such calls are refused](../bugs/mount/ring-position.md), but for [`unseen-ring-position`](../../docs/known-issues.md) |
| successor-misses-holder | listed | [Narrowed](../bugs/file-locks/new-mount-misses-a-lock-holder.md) to [`holder-on-a-running-mount`](../../docs/known-issues.md) |
| young-rollback | listed | [`young-rollback`](../../docs/known-issues.md) |
| right-folders-overwritten | fixed | [They are kept after a salvage](../bugs/restores/right-folders-overwritten.md). After an unnoticed loss it is [`young-rollback`](../../docs/known-issues.md) |
| two-new-disks-drop-writes | no bug | [Nothing is erased](../decisions/last-copies.md#two-new-disks-stay-as-they-were): the files are named, give errors, and come back with the folders |
| two-lost-and-one-back | fixed | [The write is kept](../bugs/restores/two-lost-and-one-back.md), at the price of [`undecided-file-needs-a-salvage`](../../docs/known-issues.md#false-errors) |
| salvage-overwrites | fixed | [Rejected versions are kept](../bugs/restores/salvage-overwrites-the-rest.md), at the price of [`salvage-fills-a-rejected-disk`](../../docs/known-issues.md#false-errors) |
| salvage-breaks-stripes | fixed | [A second salvage brings the old stripes back](../bugs/restores/salvage-overwrites-the-rest.md) |
| quarantine-erased | fixed | [Once](../bugs/restores/quarantine-erased.md), and [again](../bugs/restores/quarantine-erased-again.md) |
| backup-unreadable | fixed | [The folders are aligned](../bugs/commands/backup-unreadable.md), and what cannot be decoded is named |
| unresolved-rename-in-a-restore | fixed | [The mend counts that name](../bugs/restores/unresolved-rename-in-a-restore.md) |
| lost-wal-tail-unnoticed | listed | [That disk has gone back by a moment](../bugs/store/lost-wal.md). One is within the fault budget, and more are [`young-rollback`](../../docs/known-issues.md) |

### Wrong answers

| Row | Verdict | Evidence |
|---|---|---|
| old-disks-serve | impossible | [They equal a sound set with two servers down](../bugs/restores/mounts-read-older-bytes.md#what-no-rule-can-see) |
| local-locks | listed | [`local-locks`](../../docs/known-issues.md) |
| torn-hidden-write | listed | [Narrowed](../bugs/mount/killed-mount-tears-a-ring-write.md) to [`torn-unforecast-write`](../../docs/known-issues.md) |
| large-calls-not-atomic | no bug | Calls of over 1 MiB are [promised only whole stripes](../../docs/guarantees.md#large-and-scattered-calls) |
| append-seen-then-missed | listed | `append-seen-then-missed`, [since fixed](../bugs/mount/append-seen-then-missed.md) |
| sendfile-sees-a-part | no bug | It [takes no lock](../../docs/guarantees.md#large-and-scattered-calls) on a local disk either |
| sendfile-zeroes | impossible | Beside an append, [the kernel makes them unasked](../decisions/page-leases.md#the-kernels-limits). Beside a truncation it is [fixed](../bugs/mount/cut-zeroes-a-pipe.md) |
| paused-mount-stale | listed | [Narrowed](../bugs/mount/silent-mount-serves-old-bytes.md) to [`many-writable-pages`](../../docs/known-issues.md) |
| stale-fionread | impossible | [The kernel sends no request](../decisions/unasked-calls.md#no-request) |
| racing-appenders | fixed | [The mode is deleted](../bugs/mount/racing-appenders.md). An append that itself overlaps another is [`append-position-beside-a-write`](../../docs/known-issues.md) |
| append-beyond-256-gates | fixed | [No size is raised any more](../bugs/mount/raised-sizes.md) |
| stale-load-after-a-cut | not reproduced | It was seen once, with no trace. [Later records](checking-true-sizes-and-the-tools.md) under cuts found stale loads with known causes, and we cannot tell whether it was one |
| failed-write-lands | listed | [`failed-write-lands`](../../docs/known-issues.md) |
| stale-getcwd | listed | Behind a locked parent it is [`dot-dot-behind-a-lock`](../../docs/known-issues.md). On a silent mount it is [impossible](../decisions/unmarked-requests.md#a-moved-directory) |
| second-directory-inode | listed | [`second-directory-inode`](../../docs/known-issues.md) |
| stat-in-doubt | listed | [`stat-in-doubt`](../../docs/known-issues.md) |
| late-stat | not reproduced | We staged [the old case](../bugs/mount/late-stat-sees-a-false-size.md) with a wait of 61 s, and the kernel had the true size. The limit of a minute is still in the code, so a closer race may show it |
| unreachable-node | listed | [Narrowed](../bugs/mount/unprivileged-mounts.md) to [`unreachable-node`](../../docs/known-issues.md) |
| hidden-noappend | listed | [`hidden-noappend`](../../docs/known-issues.md) |
| seek-hole-at-data | fixed | [A seek saves the stores first](../bugs/mount/tar-archives-mapped-file-as-a-hole.md) |
| empty-chown-allowed | listed | [`empty-chown-allowed`](../../docs/known-issues.md) |
| stopped-clocks | listed | `server-with-a-stopped-clock`, [since fixed](../decisions/stopped-clocks.md#homes). What a client's kernel answers unasked is [impossible](../decisions/unasked-calls.md#no-request) |
| reader-misses-a-revert | listed | [`reader-misses-a-revert`](../../docs/known-issues.md) |
| copy-between-two-syncs | listed | It takes two disks that go back by a moment, to [between the same two syncs](../bugs/restores/mounts-read-older-bytes.md). That is a case of [`young-rollback`](../../docs/known-issues.md), whose test does not stage it |
| inode-number-reused | listed | [`inode-number-reused`](../../docs/known-issues.md) |
| overlaid-backup | listed | [`overlaid-backup`](../../docs/known-issues.md) |
| old-name-comes-back | listed | [`old-name-comes-back`](../../docs/known-issues.md) |
| two-processes-one-server | listed | [Three trials](../bugs/healing/two-processes-one-server.md) gave no wrong answer, but a set that does not heal: [`two-processes-one-server`](../../docs/known-issues.md#false-errors) |
| forked-description | no bug | [The next command merges them](../bugs/commands/commands-not-repeatable.md), as a test shows |
| damage-not-reported | open, untried | A disk that fails only reads is [fixed](../bugs/commands/status-counts-servers-that-cannot-work.md), and nothing can report unread rot. A crash can still [forget the last 0.25 s of finds](../bugs/commands/status-forgets-damage.md) |
| hidden-rename-eexist | listed | [`hidden-rename-eexist`](../../docs/known-issues.md) |
| live-directory-marked-dead | listed | [`live-directory-marked-dead`](../../docs/known-issues.md) |
| bare-folder-shows | fixed | It took a mount without root, and [there are none now](../decisions/fence.md#what-it-costs) |

### Crashes and hangs

| Row | Verdict | Evidence |
|---|---|---|
| page-lease-hang | not reproduced | [The mixed load](mixed-load.md) found other hangs, and [one that is fixed](../bugs/mount/barrier-behind-a-fault.md) may be this one |
| proc-read-hangs-mount | fixed | [Other threads read `/proc`](../bugs/mount/proc-read-hangs-mount.md) |
| killed-keeper-hang | listed | [`killed-keeper-hang`](../../docs/known-issues.md#security-holes-and-hangs) |
| unkillable-hard-wait | listed | [`unkillable-hard-wait`](../../docs/known-issues.md#security-holes-and-hangs) |
| mapped-mutex-sleeper | listed | [`mapped-mutex-sleeper`](../../docs/known-issues.md#security-holes-and-hangs) |
| file-lock-deadlock | fixed | [One waiter gets `EDEADLK`](../bugs/file-locks/file-lock-deadlock.md), from level 3 |
| running-program-overwritten | impossible | [A silent machine looks like a dead one](../bugs/mount/cut-off-writer-overwrites-a-running-program.md). After a restart of the servers it is [fixed](../bugs/mount/restart-forgets-a-running-program.md) |
| bad-sector-stops-server | no bug | [A server stops](../decisions/setting-aside.md) rather than guess, and five go on |
| du-aborts | no bug | [It does so on ext4](../decisions/trust-and-holes.md#no-bugs) |
| heal-never-returns | listed | [It now says why](../bugs/commands/heal-does-not-say-why.md). Behind broken links it is [`cut-off-server-stops`](../../docs/known-issues.md#false-errors) |

### Security

| Row | Verdict | Evidence |
|---|---|---|
| restore-undoes-protections | no bug | [That is what a restore is](../decisions/trust-and-holes.md#no-bugs) |
| root-squash-leaks | listed | [`root-squash-leaks`](../../docs/known-issues.md#security-holes-and-hangs) |
| subfolder-escape | listed | [`subfolder-escape`](../../docs/known-issues.md#security-holes-and-hangs) |
| client-trusted-with-all | no bug | [Its role may delete every file](../decisions/trust-and-holes.md#no-bugs) |
| lying-server | no bug | [Its role includes a client's](../decisions/trust-and-holes.md#no-bugs) |
| unsigned-accusation | impossible | [A thief's word equals that of the one right folder](../bugs/security/lying-server.md), until the first vote |
| reader-delays-writers | no bug | [Its role may cache and lock](../decisions/trust-and-holes.md#no-bugs), and each wait is bounded |
| reader-fills-servers | listed | [`reader-fills-servers`](../../docs/known-issues.md#security-holes-and-hangs) |
| credentials-exhaust-memory | fixed | [Their total is bounded](../bugs/security/credentials-exhaust-memory.md) |
| hostile-slowdown | no bug | [It stays within its quotas](../decisions/trust-and-holes.md#no-bugs) |
| sixteen-bit-identity | listed | [New credentials are safe](../bugs/security/sixteen-bit-identity.md). Old ones are [`sixteen-bit-identity`](../../docs/known-issues.md#security-holes-and-hangs) |
| change-after-revocation | fixed | [The command outwaits it](../bugs/security/change-after-revocation.md) |
| forged-old-wal | impossible | [In format 7 they are the same bytes](../bugs/security/forged-wal-batches.md), so the default is to refuse |
| users-take-all-locks | no bug | [The bound is stated](../bugs/file-locks/admitted-limits.md), and the refusal is prompt |
| open-disks-and-pages | no bug | [Unsupported, or off by default](../decisions/trust-and-holes.md#no-bugs) |

### Errors

| Row | Verdict | Evidence |
|---|---|---|
| seed-2581 | fixed | [A start relied on an unsynced superblock](../bugs/store/false-rollback.md) |
| lost-lock-stops-mount | no bug | [It is promised](../decisions/lost-lock-is-a-crash.md), since nothing says which files a lock guards |
| ousted-reader-stops-mount | fixed | [Only that file and its holder are stopped](../bugs/file-locks/ousted-reader-stops-mount.md) |
| locked-set-stops-others | listed | [`locked-set-stops-others`](../../docs/known-issues.md#false-errors) |
| unsure-set | fixed | [For servers that have spare folders](../bugs/restores/unsure-set.md) |
| mend-stops-set | no bug | [A restored set must serve nobody](../decisions/admission.md) until its names are right |
| four-cannot-read | no bug | In [the one case that failed](../bugs/log/open-cases-of-the-simulator.md), the four servers did not agree. For four that do not, `EIO` is the only safe answer |
| sound-set-needs-operator | listed | [`sound-set-needs-operator`](../../docs/known-issues.md#false-errors) |
| two-rebuilds-stall | listed | [Fixed since](../bugs/healing/two-rebuilds-stall.md) |
| mount-refuses-sound-set | listed | [`mount-refuses-sound-set`](../../docs/known-issues.md#false-errors) |
| cut-off-server-stops | listed | [`cut-off-server-stops`](../../docs/known-issues.md#false-errors) |
| hidden-write-refused | listed | [`hidden-calls-refused`](../../docs/known-issues.md#false-errors) |
| ring-read-refused | listed | [`hidden-calls-refused`](../../docs/known-issues.md#false-errors) |
| sendfile-interrupted | not reproduced | With [holds](../decisions/holds.md), 20 rounds of [its race](../bugs/mount/racing-truncations.md) gave no `EINTR`. The code can still give it |
| raised-size-refusals | listed | Fixed for [gaps](../bugs/mount/raised-sizes.md) and for [appends](../bugs/mount/refused-append.md). The copy's `EINVAL` is part of [`cut-without-a-hold`](../../docs/known-issues.md) |
| racing-names-refused | listed | [`racing-names-refused`](../../docs/known-issues.md#false-errors), [a little narrowed](../bugs/names/racing-names-refused.md) |
| barred-directory | listed | [Narrowed](../bugs/mount/unprivileged-mounts.md) to [`barred-getcwd`](../../docs/known-issues.md) |
| new-owner-refused | listed | [`new-owner-refused`](../../docs/known-issues.md#false-errors). On a silent mount it is [impossible](../decisions/unasked-calls.md#no-request) |
| open-unlinked-file-goes | listed | [`open-unlinked-file-goes`](../../docs/known-issues.md#false-errors) |
| submount-detached | listed | [`submount-detached`](../../docs/known-issues.md#false-errors) |
| other-pid-namespace | no bug | [Unsupported](../decisions/kernel-modes.md), and the log has the cure |
| hard-wait-any-signal | fixed | [A routine signal no longer ends it](../bugs/file-locks/admitted-limits.md) |
| unknown-outcome | listed | [`deleted-answer`](../../docs/known-issues.md#false-errors) |
| far-directory-move | listed | `far-directory-move`, since [fixed](../decisions/errands.md) |
| move-under-a-doubt | no bug | The new path depends on a set that is down, and [to guess could make a loop](../bugs/names/crossing-moves.md) |
| false-enospc | listed | [`false-enospc`](../../docs/known-issues.md#false-errors), and [`spent-reserve`](../../docs/known-issues.md#false-errors) |
| early-erofs | listed | [`early-erofs`](../../docs/known-issues.md#false-errors) |
| crowd-of-hellos | listed | [`crowd-of-hellos`](../bugs/overload/crowd-of-hellos.md), since fixed |
| df-fails | listed | [`df-fails`](../../docs/known-issues.md#false-errors) |
| unremovable-names | listed | [`unremovable-names`](../../docs/known-issues.md#false-errors). A false entry takes a faulty writer, [which is trusted](../decisions/trust-and-holes.md#no-bugs) |
| colliding-offsets | listed | [`colliding-offsets`](../../docs/known-issues.md#false-errors) |
| lone-migration | no bug | [It cannot tell that start from the upgrade's own](../decisions/old-stores.md), and loses nothing |
| commands-not-repeatable | fixed | [But a second `volume replace` must make a new credential](../bugs/commands/commands-not-repeatable.md) |
| no-directory-in-set-0 | open, untried | A scene of [the simulator](../../testing/sim/src/run/long_life.rs) once failed to set itself up |

### Long waits

| Row | Verdict | Evidence |
|---|---|---|
| farm-jam | listed | [`farm-jam`](../../docs/known-issues.md#long-waits), and [`missed-peak`](../../docs/known-issues.md#long-waits) |
| overload-waits | listed | [The shares are fair now](../bugs/overload/unequal-shares.md). The rest is [`farm-jam`](../../docs/known-issues.md#long-waits) |
| write-waits-for-repair | no bug | With two servers out, that wait [is the promise](../../docs/guarantees.md#5-a-failure-may-cost-time-never-a-right-answer) |
| dead-holder-16-s | not reproduced | [No call took over 2.5 s](../bugs/log/admitted-waits-and-errors.md), at a load of 80 |
| mapped-history-stall | not reproduced | It was seen on code that was never released. The histories now [time every call](../bugs/checks/shipped-settings-were-untested.md) |
| slow-server-waits | listed | [`far-fifth`](../../docs/known-issues.md#long-waits), and [`limping-in-a-busy-set`](../../docs/known-issues.md#long-waits) |
| dead-mapper | listed | [`dead-mapper`](../../docs/known-issues.md#long-waits) |
| large-mapping-recall | listed | [`large-mapping-recall`](../../docs/known-issues.md#long-waits) |
| slow-link-holder | listed | [`slow-link-holder`](../../docs/known-issues.md#long-waits), and `far-directory-move`, since [fixed](../decisions/errands.md) |
| contended-name | not reproduced | [Forty rivals stayed under 1 s](../bugs/log/admitted-waits-and-errors.md) |
| restart-waits | listed | [Narrowed](../bugs/log/lost-home-leaves-no-slack.md). On busy machines it is part of [`farm-jam`](../../docs/known-issues.md#long-waits) |
| paused-server-stall | open, untried | Each was seen once, on much older code: [the stall](stalls.md), and [the wait behind cut links](random-histories.md) |
| small-stated-waits | open, untried | [The guarantees](../../docs/guarantees.md#4-nobody-waits-long-for-a-lock) still admit 1.5 s for a dead connection beside a server that is down |
| dead-waiter | no bug | [It is then a dead holder](../decisions/lock-queue.md), which is promised 10 s |
| streams-delay-small-calls | not reproduced | [A test](../../testing/sim/src/farm/streams/writers.rs) has 600 streams hold no small write up for 1 s. Overloaded disks are [`farm-jam`](../../docs/known-issues.md#long-waits) |
| slow-errors | listed | [`slow-errors`](../../docs/known-issues.md#long-waits) |
| server-thread-reads-disk | no bug | [That server](../bugs/store/server-waits-for-its-index.md) is then like a paused one, which its set does without |
| read-only-mapping-slow | no bug | [A matter of speed](../decisions/sweep-time.md), beyond a stated limit |

Most rows that became known issues through this review were only reproduced. No fix was tried for them, unless their entry says so.
Beyond the rows, it listed `rings-deadlock-two-volumes`. It also found that [`utimensat`](../bugs/mount/hidden-utimensat.md) no longer stalls mounts that may not trace their callers, in one run of 20 s.

## The contradictions

Where a known issue breaks a promise, the promise stands. [The guarantees](../../docs/guarantees.md) now begin with that rule.

| About | What disagreed | How it went |
|---|---|---|
| Signals on a `hard` mount | The help knew no exception, and the guarantees three | The help points to the guarantees. Calls behind others are `unkillable-hard-wait`. The other two stay, since `EINTR` must mean that nothing has changed, and a needless one makes `stdio` lose data |
| What `hard` waits for | Too few servers, any missing server, or any outage | Any outage, everywhere. That covers locks and mappings too |
| A silent reader's delay | 0.95, 6, 7 and 10 s | 0.95 s is the promise, and 2.1 s is `heavy-reader`. The changelog's 7 s is about 0.2.0, and the design's longer wait is for a holder that still pings |
| A dead hidden writer's delay | 2, 7 and 10 s | The README no longer excepts it from the 2 s. The 7 s are `dead-hidden-writer` |
| An atomic write | 1020 KiB and 1 MiB | 1 MiB. The smaller figure is for reads |
| No wrong bytes in an outage | Known issues gave some | The promise stands, and they are bugs |
| Each `EIO` is logged | The log is limited | Each is counted, and in a flood one line stands for several. `refused-append` is fixed |
| A restored set serves nobody | The design had it serve, and need `fsck` | The design now calls that `unnoticed-restore` |
| `status` says whether data is safe | It called a set with a disputed write healthy | [Fixed](../bugs/restores/write-kept-aside.md): it fails |
| What a salvage is for | Only a stopped set, or a dispute too | The help names both |
| Deleting on a full disk | `spent-reserve` refuses it, and not with `EROFS` | The promise stands. The guarantees now give that error |
| When a set is `unsure` | After most servers restart, or five | Five. With spare folders, such a set [now takes every change](../bugs/restores/unsure-set.md), so the table of quorums is true |
| Inode numbers are not used again | The design gave the odds that they are | The promise stands, and that is `inode-number-reused` |
| `umount -f` | Never, or the cure for a hang | Only for calls that hang, with its risk stated |
| A mount in a container | It always needs the host's PID namespace, or only to serve others | Only to serve others |
| `--locking` | The help named one mode | It names all three |
