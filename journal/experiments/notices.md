# Notices against watches

The program with watches (1bebff9) and the one with [notices](../decisions/notices.md) ran in turn, three times each for
5 s. Twelve servers and all mounts shared four cores of a machine whose load was above 100, so only the ratios and the
counts mean much. The newer program also has page leases. Each figure is a median.

| `sixfold bench` | Figure | Watches | Notices |
|---|---|---|---|
| `log` | Appends a second | 1,390 | 3,664 |
| | p99 | 68 ms | 32 ms |
| | Messages an operation | 54.2 | 7.1 |
| `manifest` | Writes a second | 4,177 | 5,532 |
| | p99 | 79 ms | 27 ms |
| | Messages an operation | 17.5 | 5.6 |
| `lone` | Writes a second | 225 | 223 |
| | Open, write and close, p50 | 1.93 ms | 1.97 ms |
| | Messages an operation | 16.0 | 17.4 |
| `peak --clients 20 --rate 1000 --library 512` | Hot writes, p50 | 5.3 ms | 4.1 ms |
| | Hot writes, p99 | 235 ms | 229 ms |
| | `stat`, p99 | 175 ms | 296 ms |
| | Messages an operation | 30.4 | 24.9 |

The p99 of `stat` was higher in each of those runs of `peak`, which start cold and saturate the cores. With `--warm-up 5`
and half the rate it was 7, 12 and 48 ms with watches, and 9, 11 and 37 ms with notices. A cold mount now takes a
reference to each directory, which may be the cause.

In the simulator an append with three followers takes 18 messages, where it took 84. It takes 20 if the writer holds the
lock itself. With 40 idle readers the servers spend 3.3 times as long on a lone writer's append as with none.

## A cost that only the benchmark showed

At first `log` reached only 1,780 appends a second, and its FUSE requests had doubled, to 9.7 an operation. The mounts'
counters showed an `opendir` for each append, which is the refresher's. A racing appender that can also read keeps its
kernel's size at the next 64 KiB. Each append took the size past that, and the mount lowered it again, after a `stat`.
Now the size may drift by another 64 KiB.
