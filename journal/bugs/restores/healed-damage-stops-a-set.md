# Damage that was healed in turn made a set take itself for restored

**Found by** a model that tested disks and healing on real processes, in 4 runs of 4.

**How it showed.** Two servers of one set each lost a file of the extent store, and `heal` finished after each. After the next restart of the volume the set shut its mounts out for a mend.
With two servers of the other set down, that mend never began.

**Cause.** Two stores that fell short of another set's marks counted as a restore, whenever they had lost their data. But marks can be of any age: an idle set saves new ones only with a checkpoint,
and one that is down gets none. Only a rebuild excused a store, and healed damage is no rebuild. Nor is a lost sync that no peer notices.

**Fix.** A store asks the chronicle whether its lack [came together with another's](../../decisions/losses-in-turn.md).

**Cost.** None for a sound store. One that falls short reads its set's stints, from memory, at each tick until it is cleared.

**Tests.** `a_set_whose_damage_was_healed_serves_after_a_restart`, and `a_long_life_within_the_fault_budget_costs_no_mend_and_hides_no_restore`, in which 7 of 100 lives fail without the fix.
