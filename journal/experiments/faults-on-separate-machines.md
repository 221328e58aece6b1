# Faults on separate machines

## The question

[On one machine](faults-under-the-peak.md) a killed server loses no unsynced write, no disk can be slowed, and 40 mounts fill the cores. Do the promises hold for 600 mounts when machines really lose power, or are cut off?
That needs the 12 servers and 30 clients' machines of the peak, and two more for a lock's holder and its contender.

## The runs

The build was a4ad545f. One volume and its 600 mounts lived through all the runs, each of which had a new library. Each lasted 24 s at 40,000 a second, with every answer checked, and a fault hit one server of each set for 10 to 12 s.
Other hosts had served 45,000 whole. **These served only 95% of 40,000 with no fault,** and stole up to 4.8 cores of a client's machine, so the p99s show a backlog and not the faults. The longest call is by itself, and leaves out frames, tasks and turns under a lock.

| Fault | Served | Hot write p99, s | Longest hot write, s | Longest call, s |
|---|---|---|---|---|
| None | 95% | 10.3 | 1.0 | 2.6 |
| A server falls silent, loses its unsynced writes, and starts again | 92% | 10.5 | 1.7 | 3.1 |
| It is paused | 92% | 11.9 | 1.2 | 2.6 |
| Its disk does 100 operations a second | 91% | 11.1 | 0.8 | 2.2 |
| Its packets are 50 ms late, and 1% are lost | 94% | 10.7 | 1.0 | 3.0 |
| The holder of a `flock`, with eight hot files open, loses power | 99% | 6.9 | 0.8 | 2.2 |
| Such a holder is cut off | 95% | 7.8 | 0.6 | 1.8 |
| A server is stopped and started, in a run of 36 s | 93% | 11.9 | 2.2 | **19** |
| The same in one set, and an empty disk in the other, at 30,000 | 70% | 33 | **30** | **44** |

**No write was lost, no answer was wrong, and in these runs no call failed on any other machine.**

- **The lock's next holder got it 6.9 s after the power cut, and 7.9 s after the partition.** The file had all the first holder's acknowledged lines, and none after the second's. The holder that was cut off got `EIO`.
- **A restart found [a bug](../bugs/overload/restart-walks-every-lock.md).** So the restart of all servers in turn got no further than the first of each set while the load ran.
- **The empty disk** was refilled with 1.9 GB at 25 MB/s.
- **When all twelve lost power under the load,** they voted again after about 5 s, and took changes after 8. Writes that had been under way failed with `EIO`, as whole or absent, which ended that run.
- **Then all 44 machines lost power at once.** Beside the load, a program on each client's machine had appended to a file of its own and to a shared one, and published files by rename, through all the faults. New mounts found all its 139,012 acknowledged changes, in order. `fsck` found 785,210 files clean.

## Again, after the fix

The build was 70717ab7, with the same steps, on other hosts that stole less. The restarts in turn got a run of 170 s, so that all twelve had theirs. With no fault every kind was served, but for 95% of the turns under a lock file and 92% of the frames written.

| Fault | Served | Hot write p99, s | Longest hot write, s | Longest call, s |
|---|---|---|---|---|
| None | all | 0.72 | 0.2 | 0.7 |
| A server falls silent, loses its unsynced writes, and starts again | all | 1.3 | 1.2 | **1.4** |
| It is paused | 99% | **3.3** | 1.6 | **6.8** |
| Its disk does 100 operations a second | all | **2.1** | 0.8 | **1.7** |
| Its packets are 50 ms late, and 1% are lost | all | **5.4** | 0.3 | **2.3** |
| The holder of a `flock` loses power | all | 0.78 | 0.3 | 0.7 |
| Such a holder is cut off | all | **1.5** | 0.3 | 1.6 |
| All servers are stopped and started in turn | all | **7.6** | 4.4 | **5.0** |
| A restart in one set, and an empty disk in the other, at 30,000 | all | **3.9** | 2.0 | **4.3** |
| All twelve lose power, and start again at once, at 30,000 | 62% | 14 | 11 | 13 |

**No call failed on any other machine, not even when all twelve lost power. No answer was wrong, and no write was lost.** The lock passed on after 7.4 and 7.7 s. After all 44 machines had lost power, new mounts found all 167,161 acknowledged changes, and `fsck` found 794,198 files clean.

**The aims for time are missed.** Every fault of a server made some call take over 1 s, and all but the power cut more than doubled the p99. We did not trace the rename and the publish that took over 6 s in the pause.
A set took about 30 s to heal after each restart, mostly to lock its leased inodes again.
