# A large write goes without its ring, and waits for all six

Status: built, and not landed. The code is [a patch](../lean-entries.patch).

## The problem

A prepared entry has each data fragment on a second server, so that any three can decode it. So a write sent 2.5 times its size, and the ring's part went through the WAL.

## The options

The ring is there because a recovery may hear only three holders of an entry that five had. Raise both numbers by one, and none is needed. The question is what to do when the sixth server does not answer.

| Option | Outcome |
|---|---|
| Just drop the ring | The model's `TreatLeanLikeAny`: after a power cut, five servers cannot decide |
| Drop it, and let a recovery drop what it cannot decode | `CommitLeanOnFive`: an acknowledged write is lost |
| **Seal** a lean entry that is on five with a later ordinary one | It holds in a model, and a trial passed 5,400 seeds. But it needs a timer, an empty entry before each handoff, and a recovery that looks several entries ahead. A seal would also have to get past a snapshot's cut and a notice |
| Send the fragments first, and then an entry that points to them | Two rounds for every write, and orphans to collect |
| **No seal.** A lean entry that cannot reach six stalls like any other, and a recovery keeps it | Chosen |

That leaves three rules. A lean entry is committed on six, also for a new leader and for garbage collection. A recovery waits if it may be on six. And what follows it in flight is lean too, since five servers would commit an ordinary entry and so all before it (`OvertakeLean`).

An entry is lean from 128 KiB, if each server has accepted this term's last commit or the one before, and none limps. So a server that fails costs each stream one recovery, and the entries after that have rings.

## What it gains and costs

In the simulator, four streams that fill a link send under 1.6 bytes for each. Eight writers of 1 MiB on real processes went from 415 to 809 MB/s, in one run of each on a busy machine with the stores in memory.

- A large write waits for the slowest of six servers, until that one is found to limp.
- A term's first entry is never lean.
- After two disks are lost in one power cut, an entry that is left on three stores is undecided if it is lean, and one on two if it is not. Both wait for a lost folder or a salvage.

Reading how a stall ends showed a bug in write-behind, whose recovery stays within its lock term. It used the numbers of dropped entries again, and so gave other bytes their stripes' versions. Such a recovery now skips those numbers.

Only the simulator's runs with drives make small entries lean. We ran 750 seeds of the plain, drive and snapshot runs once with every entry that has data lean, before the merge with write-behind.
