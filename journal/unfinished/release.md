# What the work after 0.3.0 left

This was written of 19aa0f60, which was meant to become 0.3.0. That name went to the earlier a4ad545f. The first point has [since been cured](../bugs/mount/cut-seen-then-missed.md).

1. **The [last check](../experiments/checking-release-0.3.md) is incomplete.** It ran 8,000 seeds of 50,000, left 16 planted bugs undecided and one uncaught, and ran on overloaded cores, where six promises about time broke.
   Four of its findings have no known issue yet. It was of 70717ab7, so it has not seen the change to opens during a truncation.
2. **[The peak](../experiments/the-peak-of-0.3.md)** is missed by far. Time it on a network without a tunnel before cutting more packets, and trace the 3 to 8 ms that a hot read takes beyond an echo.
3. **The whole check takes 17 minutes with warm builds, and about 20 without,** where the aim is 15. Its tests on real clocks have not been run ten times. Of the four runs before the last, three each had one such failure, beside other heavy work.

## What we would do differently

- **A record of one failure is worth hundreds of runs.** Counts of failures could not tell two builds apart. Seventy lines of one failing run's calls gave the cause in minutes.
- **Nine workers' builds and seeds on one machine made each check take 27 to 32 minutes,** and put every timing that the promises' check made in doubt. Give the final checks the machine, and begin them an hour sooner.
- **On hosts that steal a core of each server, a single run cannot show a gain of under a tenth.** Eleven switches were timed so, and none could be judged.
