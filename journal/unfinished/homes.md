# Hot files: what is left

[Reads that pass writes, and opens that send nothing](../decisions/hot-files.md) have landed. Somebody who did not write them has read both and found no stale answer.
Seeds 13, 31, 41 and 52 caught the planted bug `read-the-bytes-of-an-entry-in-flight`.

## An old false error

`so_is_every_history_of_mapped_stores_copies_and_asynchronous_calls` fails about once in 1,400 trials on overloaded cores, with `HISTORIES_SEED=2 HISTORIES_STEP=0 HISTORIES_SECONDS=110`. It does so on 71c2af3a too.
A store at byte 0 of a file that is never empty gets `EFAULT`. In both histories that we read, its own machine appends at the same moment, another machine with stores truncates, and all calls stall for 0.8 s.
That looks like `raise-behind-cut`, with an append for the second `ftruncate`, and with `keep_clear_of_cut` failing the page-in. The cause is not confirmed, and no known issue lists this form.

## Next steps

1. **`log` has 0.35 of the floor's rate, where the aim is 0.5.** An append takes 14 ms, and its round trips and half a round need about 10. We guess that the rest is the home's server, which writes to and reads from 43 sockets in turn in each round. Trace that.
2. **Ask fewer servers when their audiences differ.** A holder that joins during a commit makes all five others repeat the whole round.
3. **An append with its open misses its budget on most seeds.** Its test asks for 4.4 round trips at the 90th percentile. Seeds 0 to 5 gave 4.42, 4.32, 4.38, 4.47, 5.72 and 5.66, and two sent 80 requests too many.
   A wider window of entries did not help. Something costs about every mount two more round trips now and then. Find that first.
4. **Let a mount that leads heed its own notice,** with no message.
