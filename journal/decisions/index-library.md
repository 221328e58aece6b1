# The index stays on its library, at a pinned release

Status: current.

Before format 10 settled we timed RocksDB, fjall and redb behind `Index`. None was better by enough to pay for a change.

## The problem

The index is `coordinode-lsm-tree`, a large fork with one listed author. It reads only its newest file format, which [levels](levels.md) cannot live with. We are on 7.4.0, and 7.4.2 fixes a use of uninitialised memory
but needs Rust 1.99, where we have 1.95. [When we chose it](formats.md), we had not run RocksDB.

## The figures

[The trial](../experiments/index-trial/src/main.rs), with [its manifest](../experiments/index-trial/Cargo.toml), runs the real store on each library, through [these adapters](../experiments/index-trial/src/adapters.rs), with a cache of 64 MiB and no compression. It makes two million files of 100 bytes in 20,000 directories,
reads 100,000 with the index out of the page cache, lists every directory, and deletes a fifth of the files. It waits for compaction after each checkpoint.

These are processor seconds for the whole store, from [two runs each](../experiments/index-trial/results.txt) on four cores of a 32-core virtual machine. Other work held its load average between 50 and 330, so wall times mean nothing,
and a difference of less than a quarter may be noise.

| | Ours, 7.4.0 | RocksDB 11.8 | fjall 3.1.14 | redb 5.0.1 |
|---|---|---|---|---|
| Fill | 123, 127 | 86, 91 | 85, 97 | 74, 81 |
| Read | 5.7, 7.6 | 6.9, 8.3 | 4.4, 6.5 | 4.9, 5.9 |
| List | 2.9, 3.6 | 3.6, 5.1 | 2.8, 3.1 | 2.1, 2.4 |
| Delete | 54, 64 | 35, 35 | 37, 37 | 24, 25 |
| Written by the fill; by the deletions, GB | 5.4; 0.9 | 5.5; 0.6 | 6.9; 0.6 | 8.3; 3.0 |
| Index after the fill; at the end, MB | 357; 318 | 382; 366 | 425; 362 | 838; 873 |
| Peak memory, MB | 318 | 299 | 358 | 297 |
| Five flipped bits | an error | an error | an error | **wrong rows, and no error** |
| A release build, processor minutes | 2.5 | 31, with a C++ compiler and libclang | 0.9 | 0.4 |
| Reads stores of formats 7 to 9 | yes | no | no | no |

## The choice

- **redb is out.** A wrong row is a wrong vote.
- **RocksDB fills with 30% less processor time, and deletes with 40% less.** Checkpoints and compactions run in the background, where no write waits for them. Reads are waited for, and were no faster. Part of the gain in deleting is a purge
  that it does not make: it gave back 16 MB where ours gave 39. It would nearly double a clean build, which takes 36 processor minutes.
- **fjall was about as quick as RocksDB, and builds fastest of the three trees.** Its tree aborted the process on a flipped bit in release 3.1.10, under our test that flips every byte. We did not repeat that test, and five bits prove little.
  Its own threads compact, at times that the store cannot choose.
- **Either would come on top of ours,** since released stores must still open. The migration would copy each index, which at 200 million files is 55 GB, during the one stop, and would need room for both.
  And the work that makes a full disk recover, and that tells damage from other errors, would have to be done again.

**Our wrong guess** was that the three trees would cost about the same. In the first comparison the fork had filled as fast as the library that it came from, in wall time. In processor time it takes a third more.

## What we did about the risks

The release is pinned exactly, so two releases of Sixfold at one level write the same files. A release of the library that changes them needs a level, like any change of format.

We read the fix of 7.4.2. Earlier releases hand a buffer that is not initialised to the code that reads a file, and to other readers. That is unsound if such code looks at the buffer first. We use the library's standard file system, which
passes it to the kernel. We should take the fix when the toolchain allows.

RocksDB remains where we would go if the fork is abandoned. With levels, that move can run in the background and needs no stop.
