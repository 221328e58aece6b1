# Everyday programs: the cache, seals and write-behind

The designs are in [the cache](../decisions/mounts-cache.md), [seals](../decisions/seals.md) and [write-behind](../decisions/write-behind.md).
`sixfold bench everyday` and `scripts/time-programs` run on any file system, so the same calls can be timed on a local disk and on a peer.

## First figures

These are from a machine with a load of over 200 on its cores, so only the large ratios mean anything.

| What | Before | After |
|---|---|---|
| `ls -l` of 2,000 frames, in a folder that gains one a second | 2.43 s | 0.32 s |
| The same, in a folder at rest | 0.73 s | 0.48 s |
| A write of 3,000 bytes, strict and then under write-behind | 1.1 to 1.9 ms | 0.11 to 0.17 ms |
