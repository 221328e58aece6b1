# Forty writers on one file, against the floor and five others

The README's chart still showed 613b91c, which was quicker than the code beside it. So we timed `manifest` again, with 1 to 40 writers, on one virtual machine of 32 cores.
The systems ran in turn, three times, under the generator of a4ad545f. [The lines](../../results/one-machine/writers-0.3.txt) have each run, and [their page](../../results/README.md) the peers' settings.

| Rounds 1, 2 and 3 | `manifest`, 40 writers, a second | `log`, 40 writers | `manifest`, one writer: p50, ms |
|---|---|---|---|
| The floor | 29,680; 19,950; 22,400 | The same | 0.49; 0.66; 0.57 |
| a4ad545f | 9,736; 4,568; 6,093 | 4,769; 2,136; 3,128 | 1.36; 1.77; 1.56 |
| b0e84e99 | 10,550; 4,688; 7,455 | 4,923; 2,120; 3,282 | 1.50; 2.03; 1.65 |
| 4f92892 | 893; 489; 722 | 898; 657; 744 | 0.92; 1.39; 1.14 |
| `--locking per-op` | 202; 143; 199 | 129; 91; 137 | 4.7; 3.9; 2.3 |
| CephFS | 420; 494; 565 | Fails its check | 14; 11; 9.2 |
| GlusterFS | 56; 80; 108 | 56; 81; 101 | 15; 22; 17 |

- **With 40 writers, a4ad545f was slower than b0e84e99 in every round,** by 3 to 18%. With one it was quicker. We did not trace that.
- **The host decides a factor of two.** Only Sixfold's first round and the peers' third had a quiet one. The floor lost a third to a busy host, and Sixfold half.
  Perhaps that is because a write wakes more threads in turn, each of which can find its core taken.
- The first version is still the quickest for one writer, and gains nothing from more.
