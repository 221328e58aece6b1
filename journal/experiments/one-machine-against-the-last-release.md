# Hot files and names on one machine, against the last release

b0e84e99 and 70717ab7 took turns on 32 cores that ran nothing else, with the newer build as the generator. Each run lasted 2 to 5 s, with two sets on the machine's disk, and each cell has three.
Every run ended with a result, so no answer failed its check. The floors ran beside each, and their column has the range of all six. A write and its sync take the floor 0.5 ms.

| | Floor | b0e84e99 | 70717ab7 | Aim | Reached |
|---|---|---|---|---|---|
| `lone`: a write's p50, ms | 0.47 to 0.57 | 1.20; 1.15; 1.17 | 1.11; 1.13; 1.01 | 1.4 times the floor | 1.8 to 2.2 |
| `manifest`, writes a second | 25,400 to 29,200 | 9,482; 10,012; 9,630 | 9,946; 9,428; 9,538 | 0.8 of it | 0.33 to 0.38 |
| The same, 2 ms apart | 5,830 to 6,060 | 4,197; 4,289; 4,314 | 4,270; 4,178; 4,313 | 0.9 | 0.71 |
| `log` | as `manifest` | 4,789; 5,002; 4,862 | 5,053; 4,942; 5,049 | 0.5 | 0.17 to 0.19 |
| The same, 2 ms apart | | 2,320; 2,407; 2,382 | 2,451; 2,427; 2,462 | 0.6 | 0.41 |
| Its p99, ms | | 39; 38; 38 | 46; 47; 45 | | |
| `peak`, 40 mounts 2 ms apart: hot write p50, ms | | 119; 32; 29 | 13; 13; 18 | | |
| Its p99 | 13.6 to 14.7 | 1,124; 835; 742 | 302; 329; 468 | 2 times | 21 to 34 |
| A hot append's p99 | 12.8 to 13.9 | 877; 654; 617 | 306; 315; 434 | 4 times | 23 to 33 |
| `rename`, a second | | 2,338; 2,338; 2,419 | 2,718; 2,649; 2,301 | 6,000 | |
| The same, 2 ms apart | | 1,162; 1,149; 1,225 | 1,169; 1,208; 1,075 | 2,500 | |
| `publish`, 2 ms apart, a second | | 330; 371; 337 | 616; 704; 605 | 1,000 | |
| Its readers' p99, ms | | 3,120; 3,372; 3,087 | 2,063; 2,113; 2,122 | 15 | |
| `flock`, 2 ms apart, turns a second | | 68; 68; 70 | 61; 63; 62 | 27 | |
| `lock-file`, the same | | 15; 17; 17 | 22; 22; 21 | 27 | |

The peak had a library of 4,096 files. The host held the machine up for 11 to 18 s in the first two runs of the old build and the third of the new, and for at most 3 s in the others.

**Only the aim for `flock` is met,** and that has become a tenth slower. The peak's p99 has fallen to about two fifths, and publishes are nearly twice as many.
`manifest` and `rename` have not moved. `log` has gained only 3%, and 2 ms apart its p99 is a fifth worse. So [the gathering for notices](where-hot-calls-wait.md), which gains 8 to 15% by itself, has made up for a loss that we have not traced.
The readers of `publish` seem to fall behind their schedule in both builds. That has not been traced either.
