# Formats that can change, and an index used through its public interface

Status: current.

An index used through its public interface, stored forms that can gain a field, and the bits of an inode's id.

At 44b5a01 the types in memory were also the types on disk, encoded by position. A bug fix that added one field made every stored byte
unreadable, and the format reached version 4 in one day. The index was `lsm-tree`, pinned to one release, used through three hidden calls, with two of its
files parsed by hand ([why](store-table.md)). Both had to be settled before anybody stores data that matters.

All timings are from `crates/store/examples/measure.rs`, on a 32-core virtual machine that was busy with builds, at load averages of 9 to 68.
They are good for comparing candidates and for nothing else.

## The index

We put each candidate behind the `Index` trait, using only its documented interface. The fill is of a million files, twice each, in turn.

| | Fill | 100 calls, p99.9 | Peak memory | Written in all | A flipped bit |
|---|---|---|---|---|---|
| `lsm-tree` 3.1.10, with our hidden calls and checks | 22 s | 6-8 ms | 89-90 MiB | 3.6 GB | an error |
| The same, public interface only | 19-20 s | 26 ms | 88-89 MiB | 3.6-3.7 GB | **aborts** on a failed allocation, under an 8 GB limit |
| `redb` 5.0.1 | 25-30 s | 8-14 ms | 130-138 MiB | 7.2-7.6 GB | **returns the wrong value** |
| `coordinode-lsm-tree` 7.4, a fork of the first | 23 s | 14 ms | 126-152 MiB | 3.4 GB | an error |

- There was no newer `lsm-tree`, and `fjall` is built on the same release.
- `redb` could be given a backend that checksums each page. We did not build one: it would be our own code again, and would not notice a lost write to a reused page.
- We did not run RocksDB. Twenty of its 343 C++ files took 72 s of CPU, so all would take about 20 minutes, or 40 s of all 32 cores, and its bindings need libclang. The fork
  added about 2.5 minutes of CPU.

We chose the fork. It passes the unchanged test that flips two bits of every byte, with no checks of ours. Three more trials were run once, and are not tests:

- With every sync slowed by 200 ms, the longest read during nine commits and compactions took 2 ms.
- On a nearly full tmpfs, 440 of 1,000 commits failed, all as "disk full". None showed in part, and each succeeded when there was room again.
- In 150 kills during commits and compactions, no finished commit was lost, and the index always opened.

**Our wrong guess** was that a million files would show the cost. With ten million, one run each:

| | Fill | 100 calls: p99.9, most | Peak memory | Index | Start after a crash | Memory after 50,000 reads |
|---|---|---|---|---|---|---|
| Before | 288 s | 13, 109 ms | 549 MiB | 895 MiB | 0.28 s | 51 MiB |
| The fork as it comes | 432 s | 45, 420 ms | 764 MiB | 973 MiB | 0.59 s | 90 MiB |
| Without its locators | 308 s | 20, 81 ms | 639 MiB | 897 MiB | 0.19 s | 49 MiB |

A profile showed the building of filters at the top. By default the fork builds a second such structure in each file, a locator, which we turned off.

**What we do not like.** The fork is young and large: 340,000 lines with its tests, and three major versions in five months, one of which changed its files. RocksDB has a far
longer record, and is what we would turn to; the adapter is 120 lines. The stored volumes will fail on a release that cannot read them. If the fork's log of edits is missing, it
deletes its other files as orphans before the store can set them aside. The store still knows that it has lost data, and a test checks that.

## The encoding

`prost` and `minicbor` both give fields numbers, with no code generator. We chose `minicbor` by reading: it encodes Rust's enums directly, and a struct as an array, which costs
one byte. Writing each stored type, and then two conversions, would have named every field five times, so one macro makes all three from a table.

Only fields that are added later get defaults. If every missing field had one, damage could pass for an empty inode.

Making room for migrations showed a trap. The seed of every checksum was a hash of the label, which includes the format's version, so the first migration would have made every fragment
fail its checksum. The seed now leaves the version out.

The stored volume proved itself within minutes. A change to the superblock arrived without a new volume, and the test failed, because the store had taken its old superblock for damage.

One stored number still depends on the program. The count of bytes that unsettled inodes take uses the sizes of live types, so it can drift after an upgrade that changes those.

## Interval maps

`rangemap` replaced `merged`, `gaps` and the inside of `Spans`. Each key is the part of a span that still shows, and its value is the whole span, so the library never has to cut one.
With that change, the new index and the store's split into types with private state, 200 seeds of the simulator gave the same fingerprints as before. The simulator does not use the real index.

`Runs` stays our own. On `rangemap`, making a map with one run took 53 ns against 34, and an overwrite 170 ns against 95. It would have saved perhaps 15 lines, and needed more for equality and decoding.

The new encoding, index and maps together cost something. On tmpfs, where only CPU counts, a store alone took 9 to 22% fewer hot writes a second in eight pairs of runs, which is about one
microsecond more for each. A lone write went from 3-4 µs to 3-5 µs. We did not divide the cost among the three.

## The bits of an inode's id

| Bits | | Why so many |
|---|---|---|
| 1 | clear | Permission locks and the mount's aliases set it, and `st_ino` stays positive |
| 48 | number | A mount reserves 2^20 at a time, so this allows 268 million mounts that create a file, or 2.8 x 10^14 creates |
| 14 | group | 256 sets with 64 groups each: ten for each of a set's six servers, and a step of 1.6% when rebalancing |
| 1 | directory | As before |

Sixteen bits of group would have left 67 million reservations, which 10,000 new mounts a day use up in 18 years. The price of 14 is that a volume has at most 256 sets, where it could have 2,048.

A group's set is its number modulo 256, whatever the number of sets, so adding a set moves nothing. There is no map in the volume file yet, since nothing could move a group's data.
A later map can override the rule without changing an id, but every caller of `InodeId::set` will then need that map.
