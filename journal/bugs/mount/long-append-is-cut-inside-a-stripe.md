# A long append was cut inside stripes

After two machines' appends had overlapped, readers saw a lone append of 8 MiB end in the middle of stripes.

**Found by** a model that checked a record of calls under faults.

**Cause.** The mount cut the call by its kernel's offsets, but an append lands at the true end.

**Fix.** Only the leader knows that end. Each part but the last is now an `AppendToEdge`, which the leader cuts back to the last edge, and the mount goes on from there. That operation needs level 3.

**Cost.** None that we measured.

**Other ways.** To go by where the last part landed is wrong whenever another machine appends in between. To hold the page lease would let a plain writer's death stop a log for 7 s.

**Tests.** `other_machines_appends_land_in_a_long_one_only_at_the_edges_of_stripes`.
