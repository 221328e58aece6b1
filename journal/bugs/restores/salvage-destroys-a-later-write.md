# The salvage of a dispute destroyed a later write

**Found by** a model's test of the operator's tools, on real processes.

**How it showed.** Five folders went back unnoticed and started first. A user wrote and synced a stripe, and the sixth server then disputed the file. The salvage erased that write on all six stores.

**Cause.** The salvage asked whether the peers had written past the version that they had when the dispute arose. That version already held the later write.

**Fix.** By [one rule](../../decisions/putting-back.md), a disputed version replaces the kept stores' only if it has the same stripes and no earlier `ctime`. Otherwise it goes into quarantine, and the forecast names it.

**Cost.** After such a salvage, a file with a disputed write reads as it did before that write. It used to give `EIO` there.

**Test.** `a_salvage_keeps_what_was_written_before_the_holder_came_to_dispute_it` and `a_salvage_keeps_a_later_attribute_unless_it_keeps_only_the_holder`.

**What is left.** A disputed commit that had no room to be set aside still wins a salvage by its version number. That is part of the known issue `salvage-overwrites`.
