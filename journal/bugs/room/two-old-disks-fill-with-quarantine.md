# Two old disks filled with quarantine, and never caught up

**Found by** a model's test of the operator's tools, on real processes.

**How it showed.** The set stayed read-only. `status` advised deleting files, `rm` got `EROFS`, and `--give-up` refused.

**Cause.** The same as for [one old disk](old-disk-fills-with-quarantine.md). The command also refused while any store had lost data.

**Fix.** The same. Besides, `--give-up` now acts on a full store that has yet to catch up, and leaves the others' copies alone until the set is whole.

**Test.** The second case of `old_disks_free_their_quarantine_to_catch_up_with_four_intact_peers`.
