# A notice waits for entries that are nearly synced

Status: current.

## The problem

An append to a shared log has three rounds in series: to the home, to five disks, and to every holder. On 42 machines it took 85 ms, where a write took 40. In `log` it took 14 ms, where its rounds need 10.

Each notice left as soon as the last was over. An entry that was synced a moment later waited for a whole round. The appenders of a closed loop so fall into groups, each of which misses a round every time.
And an entry kept its place in the window of four until its notice was over, so later calls waited to be sent at all.

## The options

A model of forty appenders, a window and the three rounds reproduced the 14 ms. These are its mean times in ms, with the notices a second. The rounds take 2.6, 2.8 and 4.7 ms in `log`, and 13, 15 and 25 on the farm.

| The window holds | A notice waits | `log` | The farm, 400 a second |
|---|---|---|---|
| Four entries | Never | 14.1; 213 | 73.9; 40 |
| Eight | Never | 14.0; 213 | 72.8; 40 |
| Four unsynced | Never | 14.0; 213 | 71.4; 40 |
| Four unsynced | For all that were in flight | 13.5; 181 | 68.1; 29 |
| Two unsynced | Until half of the calls are ready | 12.6; 80 | 64.7; 33 |
| Four entries | While that saves time | 14.3; 188 | 74.6; 38 |
| **Four unsynced** | **While that saves time** | 12.8; 171 | 63.2; 33 |

The last rule expects each entry to take as long as the one before. It weighs the ready calls' wait against what the coming calls would wait if they missed this round, which counts three times.
An entry that is late counts as that far away, so the wait ends by itself, at the next event or tick. It has no timer.

In the simulator, forty mounts open, append and close on long links. These are the round trips that nine calls in ten keep to, over twelve seeds, with seed 0's counts for 820 appends.

| | Round trips | Notices | Entries |
|---|---|---|---|
| Before | 4.16 to 4.50 | 365 | 512 |
| Only the window | 4.29 to 4.45 | 327 | 545 |
| Only the wait | 3.55 to 5.56 | 196 | 501 |
| The rule of half the calls, with the window | 4.37 to 4.52 | 312 | 645 |
| Both, with two unsynced entries | 3.49 to 4.42 | 252 | 620 |
| **Both** | **3.39 to 3.52** | **220** | 702 |

Neither helps without the other, which may be why [the window alone](hot-files.md#what-lost) once lost. Counting calls is simpler than timing entries, but cannot see that an entry is about to arrive.

On real mounts [`log` gained 8 to 15%](../experiments/where-hot-calls-wait.md). With appends at the peak's pace, 8 ms from the servers, a hot log sent 16% fewer notices, and an append took 44 ms as before.

## What it costs

Up to twice the entries on a busy log. They share the servers' packets, whereas each notice is two packets for every holder.

## What was not built

- **Spacing the entries of a file without notices.** In the model even a window of eight saves a hot write only 1.4 ms of 30, for two thirds more entries.
- **A list of the holders that have been told,** so that other servers need tell only the rest. A holder that comes or goes during a round made five more servers repeat it, which we saw in 2% of a hot log's rounds and 7% of a job's.
  A server is now also clear by the audience that it had as the notice left, which should spare that for a holder that comes later. One pair of runs had too few such rounds to show it.
