# Cheaper changes of names: what is left

[The decision](../decisions/short-cuts-for-names.md) has the counts, and a table of what was not built. Entries have not been halved: a rename takes about four, and a file that lives for seconds about seven.

- **Measure on real mounts.** No figure since the changes comes from one.
- **[Locking ahead](lock-ahead.patch)** saves a round for each new file. It must first stop asking while its home is overloaded, and then pass all of `crowd`.
- **Three inodes that share a set could decide together.** That saves a round, and needs the model first.
- **The turn under a lock file** has no budget as a whole. Only its create and unlink have.
- **Checks.** Spared leases have had their model, staged tests and 200 seeds of an earlier build. Real processes were killed under them, but had no power cut.
- [A repair beside a full disk](../bugs/healing/repair-waits-for-a-full-source.md) needs a staged test, and one with a forked copy.
- Seed 1897 mended something needlessly, in a build with these changes. Nobody has traced it.
