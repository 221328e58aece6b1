# A server of 0.2.0 did not learn that it was too old

**Found by** a model's check of upgrades. It was the known issue `old-server-runs-on`.

**How it showed.** Once a credential had been issued at level 3, such a server took no part and ran on, waiting for its peers.

**Cause.** The description's signature covered the record of credentials, which that release skips. So it took the description for unsigned, and never saw the new floor.

**Fix.** The first signature covers what 0.2.0 knows, and a second covers that and the record. A copy without the record is therefore valid. It is superseded by the whole one, and supersedes none that has a record.

**Cost.** One more line in the volume file.

**Test.** `the_release_before_can_verify_a_description_with_a_record_of_credentials`, which we saw fail first.
`old_nodes_that_an_upgrade_has_left_behind_change_nothing_and_say_why` shows it with the real program of 0.2.0, now that an upgrade makes a record.
