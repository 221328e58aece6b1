# A purge of the index holds no commit up

Status: not landed.

## The problem

A purge was the library's major compaction, beside which no other can run. Each checkpoint adds a run, and at 192 runs commits waited for the purge to end.
A purge rewrites 77 MB/s, so an index of 200 million files (55 GB) takes 14 minutes, and a busy server makes 192 checkpoints in three. All six servers of a set see the same deletions, so the set would have stopped writing.
Outside a purge, a commit that found 32 runs waited for whichever compaction was running.

A start also opened every segment: 186,000 for 50 TB.

## The options

| Option | Outcome |
|---|---|
| Never purge a large index, and leave it to ordinary compaction | This was the plan, and **a wrong guess.** The library drops a marker only if no file outside the merge overlaps the merged keys. Each of our commits spans all keys, so in a busy index ordinary compaction never drops one. Markers would grow for ever |
| Push the markers down one window of files at a time | The same rule keeps them. And the library takes no window of over 50 files, so one small file of markers above 55 GB cannot be taken at all |
| A strategy of our own | The trait is public, but the types in its signature are not |
| Markers that cancel a single older row | They bring back the version before, if a row was written twice |
| A second tree for the commits during a purge | Every read asks two trees, and it is a new format |
| **Gather all runs in the last two levels, and merge those** | Chosen |

The first three were ruled out by reading the library's source, and were not run.

## The choice

A purge moves every run to the last level but one, which writes only the manifest, and then merges the last two levels as an ordinary compaction. The first level is then free, and a second thread merges the runs of later commits there by size.
A commit waits only from the last move until the merge has chosen its files, since one run outside the merge would make it keep all its markers. That is one write of the manifest.

A commit itself merges only when it finds 192 runs, which the library could hardly list. Merging in slices on a full disk has moved from the commit to the compaction's job.

A start lists the folder, so it still sees every missing segment, but opens only the newest 256. Jobs open the others. A segment that they find cut short makes the store read all its fragments, but is no loss of data:
prepared entries are checked at the start, and committed fragments that are bad never count in a vote.

## What it gains and costs

In `a_long_purge_holds_no_commit_up_and_still_drops_its_markers`, 576 commits pass one slowed purge with fewer than 32 runs. Before, the 193rd waited for its end. We have not run an index of 55 GB.

A purge writes two to six more manifests, and its files are of 64 MB, not 16. It leans on two strategies that the library hides from its documents, which its pinned release allows.

**What is left.** A purge still rewrites the whole index for each sixteenth that is deleted, and needs room for the copy. A purge in slices, on a disk without that room, still stops commits at 192 runs.
