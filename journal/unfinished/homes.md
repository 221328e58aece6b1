# Hot files: what is left

[Reads that pass writes, and opens that send nothing](../decisions/hot-files.md) have landed. Somebody who did not write them has read both and found no stale answer.
So has [the wait of a notice for nearly synced entries](../decisions/gathering-for-notices.md), which only its author has read. [A trace](../experiments/where-hot-calls-wait.md) lists what is left in series.
Seeds 13, 31, 41 and 52 caught the planted bug `read-the-bytes-of-an-entry-in-flight`.

## Next steps

[The last figures](../experiments/one-machine-against-the-last-release.md) miss every aim for hot files.

1. **`log` misses half of the floor's rate.** A notice to 43 mounts takes 5.3 ms where a round trip takes 2. The home's server writes to each socket in turn, and each mount wakes three threads. Divide that time first.
2. **`manifest` misses 0.8 of it.** A quarter of the crew's pause gains 15%. A pause that follows the length of the crew's sweeps would keep that gain, and stay as long at the peak. Nobody has built it.
3. **Notices grow as the network gets quicker,** since a busy log sends one in each round trip. At 8 ms a mount of the peak gets 100 a second. Once other packets have been cut, try the trace's `X_EVERY` again, with several runs of each setting.
4. **Tell only the holders that are left.** A holder that is slow, or that comes just before a round, makes five more servers tell all forty.
5. **Several notices at once** would cure `silent-holders-add-up`.
6. **Let a mount that leads heed its own notice,** with no message.
