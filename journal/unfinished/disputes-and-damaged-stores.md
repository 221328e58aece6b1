# Disputes and damaged stores

[The patch](disputes-and-damaged-stores.patch) has untested fixes for the known issues `give-up-means-two-things`, `dispute-lost-with-its-disk`,
`dispute-heard-on-full-disks` and `damaged-index-raises-no-alert`. It also has work on three open bugs that no test shows yet.

| Bug | In the patch | Its test, without the patch |
|---|---|---|
| A full disk erases `sixfold-damaged.N` unasked | No server erases it. A rebuild on a disk that is over half full then needs an operator | Passes, perhaps because it looks too soon |
| `backup open` does not mend a volume of one set | It mends any volume | Passes, so it does not make the names disagree |
| Taking a salvage back removes only 5,000 of the wrong side's inodes | No fix. The notes would have to leave the memory and the report of health | Fails too early, while the set is still being mended |
