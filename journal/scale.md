# More sets, and more machines

## Growth from 2 sets to 8

Adding sets should add throughput: the target is that 8 serve three times what 2 do. We took 80 virtual machines of two
cores, and made volumes of 2, 4 and 8 sets on the first 12, 24 and 48 of them. Each set brought four client machines
with five mounts each. Every mount overwrote rows of a file of its own, one durable write at a time, as fast as it
could. The volumes were loaded one after another, at commit d0184f0, with encryption.

| Sets | Writers | Writes a second | Against 2 sets | p50, p99, longest (ms) | Round trip p50, p99 (ms) |
|---|---|---|---|---|---|
| 2 | 40 | 12,202 | 1 | 3.0, 9.1, 33 | 1.7, 22 |
| 4 | 80 | 24,836 | 2.04 | 2.7, 13, 1,518 | 1.8, 19 |
| 8 | 160 | 49,627 | 4.07 | 2.7, 14, 49 | 2.0, 20 |

Eight sets served 4.07 times what two did, and every row was right at the end. The lines are in
`results/cluster/growth.txt`. There is less in this than it seems:

- Each figure is one run of six seconds. The machines talk through software tunnels, and their speeds differ by a
  factor of two or more.
- A closed loop shows that a write costs no more in a volume four times the size. It does not show the most that each
  volume can serve: we did not measure the servers' CPU, and the client machines were about two-thirds busy.
- No file was shared and nothing was renamed, so nothing crossed between sets. We meant to follow with `peak` at three
  rates for each size, and ran out of time. **The growth of `peak` is not measured.**
- We do not know the cause of the 1.5 s write with 4 sets. One server's machine, which was in all three volumes, had
  been unreachable until shortly before the runs.

## A thousand machines

**Sixfold has not been run on 1,000 machines.** We asked for 48 servers and 952 clients, and after twenty minutes none
could be started. So we do not know how long a thousand machines take to mount at once, how fair a lock is among 900
of them, what it costs to change a file that they all have cached, or what breaks first. The 80 above are the most
machines that it has run on.
