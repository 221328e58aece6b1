# Hot files: what is left

Three changes (`../decisions/hot-files.md` in the patch) are built, each in a commit of its own: 065a6b10, 76a0650d and 82aa519c.

## Their state

- Before they were merged with the other changes for speed, they passed the tests of the simulated kernel and of round trips, 122 tests on real mounts, and 400 new seeds.
- Seeds 826 and 946 of the fixed batch failed on that build, and were not traced to the end. In 826 an admin's attack leaves the set disputed. In 946 a replace waits 1.05 s just after an outage.
- The whole check of the merged code failed `no_module_uses_itself_through_others`. `overwritten.rs` has since moved under `cache`. **That move has not been compiled.**
- Nobody has yet seen a seed catch the planted bug `read-the-bytes-of-an-entry-in-flight`. Run `scripts/planted-bugs` on it.

## An old false error

`so_is_every_history_of_mapped_stores_copies_and_asynchronous_calls` fails about once in 1,400 trials on overloaded cores, with `HISTORIES_SEED=2 HISTORIES_STEP=0 HISTORIES_SECONDS=110`. It does so on 71c2af3a too.
A store at byte 0 of a file that is never empty gets `EFAULT`. In both histories that we read, its own machine appends at the same moment, another machine with stores truncates, and all calls stall for 0.8 s.
That looks like `raise-behind-cut`, with an append for the second `ftruncate`, and with `keep_clear_of_cut` failing the page-in. The cause is not confirmed, and no known issue lists this form.

## Next steps

1. **Trace `peak` by thread.** A hot write there waits behind its own program's other calls, which take 12 FUSE requests each on average.
2. **Check that the generator's opens are free** now that the mount tells an `open` by its stack. `manifest` should lose half a message for each write.
3. **Take the third thread out of a notice.** A raise runs on a thread without sockets, which wakes another to confirm it.
4. **Let a writer's lease go on covering its reference.** Today its first write tells six servers of the reference, and waits a round trip for a recall. The writer should tell the home that it reads no more under the lease.
   The home keeps the record, and recalls it only for other clients' writes. It must be a message, since a lease can cross the write on its way.
5. **Ask fewer servers when their audiences differ.** A holder that joins during a commit makes all five others repeat the whole round.
