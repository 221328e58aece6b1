# Checking release 0.2 on real processes

A model that had written none of the code checked the changes since 01f28ed8. No person did. It read most of the new code in the
mount and in repairs, ran programs on real mounts while nodes failed, and compared each call's answer with the promises.

Each cluster had 6 to 18 servers, on Linux 7.3 with `fs.fuse.max_pages_limit` at 256. Several clusters shared four cores of a busy
machine, so **the 1 s of promise 4 was not judged.** Disks were tmpfs and mounts had no raised priority, except in the older scenarios. Most rows are single
runs of one to three minutes, and one pass does not show that a race is gone. The scripts are not in this repository.

## The promises and their checks

| Promise | Check | What it does |
|---|---|---|
| 1, 5: nothing confirmed is lost | `sqlite` | Three mounts commit, and one is hurt in the middle of a commit. Each reader must see all confirmed rows |
| 2: nothing is stale; holes hide no data | `turns` | Mounts take turns to change a sparse file in eight ways. Reads, sizes, mappings, `sendfile` and `SEEK_DATA` must match a byte array |
| The same beside a cut-off or killed mount | `cutoff`, `heavy` | They follow a shared log; or hold 3,000 files and 1,500 MiB of pages |
| 2: no write shows in part | `tears` | Writes of up to 1,000 buffers, also through `io_uring`, beside readers |
| 3, 4: no error or hang while five servers work | `chaos` | Nine programs make up to 24 kinds of call on one file. No call may fail or take 8 s |
| 3: hard mounts wait, and nothing happens twice | `hard` | Names, appends, locks and mappings through outages of 9 to 32 s, with signals |
| A hard wait can be ended | `hardends`, `hardops` | Kills of 21 kinds of call; eviction, revocation, a restore and `SIGTERM` |
| A change gets its answer after its file is deleted | `deleted` | The mount is silent for 20 s meanwhile |
| File locks exclude, and readers' yield after 10 s | `rolocks` | Readers with a read-only credential compare two files under one lock |
| Permissions are Linux's, and bind at once | `acl`, `revoke`, `sub` | Random calls by five users, also made on ext4; lists that change under callers; subfolders and squashed root |
| 5: a full disk refuses, and deleting works | `full` | Fills unequal disks twice, and deletes with one server down |
| 5: two new disks are rebuilt | `twolost` | A third server has missed changes. Only files whose bytes it missed may give `EIO` |
| 5: no restore costs a moved file | `restore` | One set goes back to a backup while names move between sets |
| Old stores open | `upgrade` | 01f28ed8 writes a volume and is killed under load. The new program must show the same tree |

Not checked: hostile peers, clocks, hung or limping disks, reverts with memory, mounts without root, packages and other kernels.

## Finds

| | What happened | On 01f28ed8 |
|---|---|---|
| 1 | A server missed only a `chmod`, and two other disks were replaced. Four servers had every fragment, yet the rebuild left 7 of 8 fresh files with `EIO`. Files that had rested for 8 s were safe | The same, after a salvage |
| 2 | Two hard mounts stored into one mapping while two servers were down. One got `EIO`, and lost its unsaved stores | The same on soft mounts |
| 3 | With no fault, ordinary users who append, truncate, touch and map one file all stopped for 10 s, three times in 45 s | Also stops for 10 s |
| 4 | With no fault, appends through `io_uring` got `EINTR` beside truncations, 11 times in 110 s | None |
| 5 | A read-only mount that had once taken a lock gave `EIO` for good after a clean rolling restart. Its log said that the disks had gone back in time | Its lock is refused, and after a restart the servers turn it away |
| 6 | A cut-off mount's `chmod` and `mkdir` got `EIO`, after their targets were deleted and a set had restarted. Three other rounds gave none | Not run. It is a remnant of `deleted-answer` |
| 7 | With no fault, two appends through `io_uring` and a load stopped for up to 12 s beside truncations, once in 110 s. The mount logged a wait of 10 s for the kernel to take a size | Also stops for 10 s |
| 8 | After a gap of 9 s, a plain append left its position 4 GiB too far, on a hard mount and on a soft one. Its bytes were in the log once. This is `append-in-a-gap` | None in one run |

On 361b4bdd, the scripts for finds 1 to 5 no longer show them. **Finds 6 to 8 were open when this check ended.**

We left three small differences alone:

- On a mount that has the file open to write, `SEEK_HOLE` can return the very offset that `SEEK_DATA` has just given. No data was ever skipped.
- A squashed root can get `EISDIR`, `ENOTDIR` or `ENXIO` where user 65534 gets `EACCES` or `EPERM`.
- `chown(-1, -1)` of another user's set-group-id file succeeds and changes nothing. ext4 gives `EPERM`.

## Results, in order

| Commit | Check | Result |
|---|---|---|
| 01f28ed8 | `turns` | 4 appends of 22,226 calls left a wrong position, as `put-off-cut` said |
| | `sqlite` | Held under random kills. Under aimed faults it lost a commit, and the database was malformed |
| | `tears` | 1,460 torn reads, and 14 mixed appends |
| 796b85a3 | `turns` | 3 such positions in 14,646 calls |
| | `tears`, `upgrade`, `cutoff`, `restore` twice | Held |
| | `sqlite` four times, `rolocks` twice | No wrong data. Four of the six had find 5 in a log, which we missed |
| | `full` | Deletions got `ENOSPC`, as `spent-reserve` said. Stopped after 480 s |
| | The older scenarios `mapped`, `fence` and `rolling-restart` | No wrong answer. In the last, 78 calls took over 1 s, at a load of 198 |
| 02d54cdd | `hardends` | Held with six down. With two down, `msync` and `fsync` of a mapping could not be killed, which the guarantees allow |
| | `twolost` | **Find 1** |
| | `hard` | **Find 2.** Otherwise right in 32,863 calls, of which 349 got `EINTR` and were repeated |
| | `turns`, `cutoff`, `full` and `restore`, twice each; `tears` | Held |
| | `chaos`, seven mixes | **Find 4** in three |
| a4433bfc | `acl`, three runs | 16,886 calls, with only the small differences above |
| | `sub`, `revoke`, `heavy` twice, `upgrade` | Held |
| | `chaos`, eight mixes | **Find 3** in four, and find 4 in two |
| | `twolost` with 700 files | Find 1 in 6 files. One lost folder, put back, made every file right |
| | `rolocks` with whole sets restarting | **Find 5** |
| | `sqlite` twice, `full`, `turns`, `cutoff`, `hardops`; `rolocks` with no fault; `hard`'s load on soft mounts with old and empty disks | Held |
| | The older `storm`, `damage`, `reshape`, `full` and `power-cut-all` | Held |
| | `deleted` | 4 calls got `EIO`, as `deleted-answer` said |
| 361b4bdd | The short scripts for finds 1, 2 and 5 | Held |
| | `deleted` | **Find 6** |
| | `chaos`, four mixes that had failed | No error. **Find 7** in one |
| | `upgrade`, `turns`, `tears`, `acl`, `full`, `sqlite`, `twolost`, `restore`, `rolocks`, `hardends`, `hard`, `revoke`, `heavy`, `sub` | Held |
| | `cutoff` | Held on soft mounts. **Find 8** on hard ones |
| ecc272fc, its parent | `turns`; `cutoff` on soft mounts | Held; find 8 |
| 01f28ed8 | `cutoff` | One stale load from a mapping, just after a cut of 2 s, at a load near 170. We did not find its cause. Seven runs on later commits had none |
| 361b4bdd | The older `storm` | Held. Our time limit stopped `damage` and `reshape` before their verdicts |

## Our own mistakes

- **We overlooked find 5 for 40 minutes.** The checks excused every error on a mount that faults could reach. Now each mount must
  work at the end, and its log must raise no false alarm.
- Random kills did not hit SQLite's short window. We trusted that check only once it had broken the old program.
- `revoke` first reported about 20 false refusals. One of its states had an empty mask, under which Linux ignores the list but the
  list itself refuses that user. We took the refusals for the kernel's race between the two, without proof. With that state changed, there were none.
- One run of `hardends` hung because the script wrote to a hard mount before it had started the servers.
- Five runs met a build that lacked the feature. They are left out.
