# Waits and errors that the journal admitted, and no test showed

A model staged each in the simulator. Those that failed are now known issues. None of them had a fix built.

| Issue | What its test shows | What stands in the way |
|---|---|---|
| `failed-write-lands` | An append lands after its mount has gone and a reader has missed it | A reader would have to void requests that are still on their way, at a round trip for each forwarded change |
| `stat-in-doubt` | A listing has a new name, and `stat` the old mtime | Either answer would have to fail while four servers are up |
| `crowd-of-hellos` | 600 mounts fail calls after a restart of servers that take 0.5 ms over a message. At 0.45 ms none fails | Such a server looks just like a paused one |
| `early-erofs` | A repeated `unlink` is refused, though the server returns a second later | Without that rule, a listing waits 5 s for each writer ahead of it in the kernel |
| `false-enospc` | A write fails just after another machine has closed a large file without a name | Every true `ENOSPC` would have to wait over a second |
| `slow-errors` | A read of a lost stripe fails after 24 s | A server's refusal does not say whether a repair is coming |
| `missed-peak` | Twelve servers that take 25 µs over a message fall behind the peak's changes alone | It is a matter of rate |

Three more did not show.

- **A contended name.** Twenty exchangers and twenty replacers stay under 1 s, now also with round trips of 2 ms.
- **A dead holder's 16 s.** On real mounts, at a load of 80 to 90, three scenarios with dead, paused and cut-off holders had no call over 2.5 s.
- **Four servers that agree, and cannot read.** We cut all power during a write that had reached one to five servers, and started every four that all had it or all lacked it. Each could read.
  If only two of the four have it, it may also be on the missing two and on a third that has lost it since. It would then have been acknowledged, so `EIO` is the only safe answer.
