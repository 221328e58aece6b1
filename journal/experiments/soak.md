# Half an hour of load, and five minutes of renames

Half an hour of load, and five minutes of renames.

Short runs cannot show a leak, or a log that is never trimmed. Both runs here are of commit d0184f0, with encryption,
each on its own 12 servers and 40 mounts on one 32-core machine. Other work kept its load average between 11 and 280,
so they say little about speed.

[A later entry](memory.md) finds out why memory grew.

## `peak` at 3,000 operations a second, for 30 minutes

It made 5,396,042 operations, with no error, hang or wrong answer.
`results/one-machine/soak.txt` has a line for each minute.

| Minute | Load average | Hot write p50, p99 (ms) | 12 servers (MiB) | 40 mounts (MiB) | Disk (MiB) |
|---|---|---|---|---|---|
| 1 | 235 | 4.5, 99 | 496 | 876 | 560 |
| 5 | 39 | 1.7, 6.8 | 703 | 1,120 | 544 |
| 10 | 23 | 1.9, 6.1 | 965 | 1,238 | 702 |
| 15 | 55 | 1.9, 7.5 | 1,142 | 1,321 | 639 |
| 20 | 226 | 5.3, 17 | 1,300 | 1,380 | 840 |
| 25 | 184 | 3.4, 9.0 | 1,435 | 1,427 | 869 |
| 30 | 60 | 2.3, 8.2 | 1,657 | 1,560 | 743 |

The latencies are those of that minute's median second. Over the whole run the hot writes' p99 was 195 ms, and the
longest call of any kind took 12.1 s. The first minute was much the worst, with a hot write of 5.4 s, as the load
average rose from 11 to 235. After it no hot write took a second.

**Latency** followed the machine's load, and not the clock.

**Disk** use wandered between 544 and 869 MiB while the load read and wrote about 10 GB. It ends higher than it began,
as it should while the hot logs grow. After the run had removed its files, `sixfold fsck` found the volume clean.

**Memory did not level off, so we cannot claim that it has no drift.** A server grew by about 2.8 MiB a minute in the
second ten minutes and 3.0 in the third; the largest ended at 163 MiB. That is within what its bounded parts may hold
(see [docs/design/store.md](../../docs/design/store.md)), and our guess is that they were still filling: one server had numbered 316 table
files by minute 21 and kept two, so its 64 MiB cache may be holding blocks of dead ones. We did not check. A run of
some hours would tell that from a leak. A mount grew by about 0.2 MiB a minute at the end, and the largest stayed at
115 MiB from minute 18. The step in minute 27 follows a `find` that we let wander through all the mounts by mistake.

## `rename` for five minutes, then `fsck`

Forty clients made 558,058 renames, 1,860 a second, with no error, hang or wrong answer: p50 17 ms, p99 52 ms, the
longest 348 ms, fairness 0.99. `sixfold fsck` then found the 80 directories and 264 files clean.

We had waited for a quiet spell and got the opposite: the load average was 243 at the start and 157 at the end. The rate
was 1,400 to 1,650 a second for three minutes, and rose to 2,650 as the machine cleared.
