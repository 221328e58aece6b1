# A mount refused a set whose disks had gone back in turn

A mount that had been out of touch took losses that came in turn for one fault.

**Found by** an attempt to break the fix for [mounts that read older bytes](mounts-read-older-bytes.md).

**How it showed.** We attacked [the mounts' memory](mounts-read-older-bytes.md) with losses inside the fault budget: one disk after another is emptied or goes back to a copy, each heals before the next, servers restart, and the mount is cut off from some or all of them.
In 33 of 400 runs the mount gave `EIO` on a sound set, in many of them until it was mounted again. One copy that lacked a moment and one replaced disk were enough.

**The cause.** The mount refused unless it could prove that two losses had come in turn. The proof lived in a server's memory, and was gone after a restart, or out of reach with that server. Besides, a pong could end the doubt without ending the refusal.

**The fix.** The proof is now in the set's [chronicle](../../../docs/design/healing.md#what-clients-remember), which every server keeps on disk. One server is enough to show it, so the mount no longer needs to hear five. Peers also notice a copy whose last run ended sooner than they remember.

At first we had the mount refuse only on evidence that the losses came together. That [missed real losses](mounts-read-older-bytes.md), and a mount that knew of two unnoticed ones still refused while it heard only four servers.

**What broke the chronicle.** We ran storms of crashes and power cuts under load, with one lost disk at a time, and put mounts to sleep. Three more false refusals turned up:

- A mount that had missed 18 restarts refused for good. Any one of the missed runs may be the one whose end shows a loss, so no record of bounded size will do. Each store now keeps a row for each run, and the mount asks it. A rebuilt store has no such
  rows, so two new disks in the same sleep still make it refuse (`overslept-mount`). Going on without proof would give older bytes after a restore.
  We built the obvious remedy, to go by the word of the four other stores, and the known issue's test passed. But two disks may have gone back unnoticed while a third server had missed the write, a recovery may have dropped it, and the two may have been replaced since.
  Those four then say just the same. `a_writer_that_slept_refuses_although_the_two_disks_that_lost_its_write_have_been_replaced` stages that, and with the remedy its mount read older bytes with no error. So it was taken out.
  Only a chronicle without a bound, which each rebuild copied from the peers, could tell. That is not built.
- While one server was down, a connected mount forgot having accepted that server's last chronicle, after 144 restarts of two others. It now forgets the chronicle first.
- In 2 of 100 storms, `heal` returned and the power failed before any disk had the news that a store had caught up. The next lost disk then seemed to have had company. A server now reports a pass only once that news is on its disk.

**The cost.** Each start adds a row of about 20 bytes to the index, and `heal` waits for one more sync. A copy that lacks only a moment is now rebuilt as an old store, if its peers have seen the original start again.

**The tests** are `a_writer_goes_on_whatever_it_has_missed_of_losses_that_came_in_turn` and `a_writer_reads_from_four_servers_after_two_disks_have_gone_back_in_turn`. The later three have
`a_mount_that_has_slept_through_many_restarts_goes_on`, `an_idle_mount_goes_on_after_hundreds_of_restarts_while_one_server_is_down` and `a_writer_goes_on_through_storms_of_restarts_within_the_fault_budget`.

**Later: the chronicle without a bound.** Each store now files the stints of all six slots in its index, once twelve more have followed them, and copies its peers' after each start.
A mount that the chronicle no longer reaches asks any server for the earlier ones, and judges them as if it had been awake. That ended `overslept-mount`, and
the question about the end of a run. The mount keeps each stint under its successor's key, so the stints of a past that a restore has left cannot be joined to the present one.

Filing a stint only as the chronicle drops it would have been simpler. But a power cut just after a start could then leave a gap in all six stores.
The cost is a row for each start of any server of the set, which is also kept in memory.
`a_mount_that_has_slept_through_many_restarts_and_then_six_new_disks_reads_from_four` is the new test, and the one that undid the obvious remedy still passes.
