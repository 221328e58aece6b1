# A name was made by an access list that had been replaced

**Found by** the model that wrote access lists, by reading. It was a known issue with no test.

**How it showed.** A root without capabilities made names in a directory whose list named it. Its mount was paused, and another machine replaced the list and listed the directory. One more name then appeared.

**Cause.** Where the mount cannot learn a caller's groups or powers, the kernel's check stands in. The leader compared only the mode, owner and group with what the kernel had seen.

**Fix.** The mount notes a digest of each list that it gives a thread, and sends it with the kernel's verdict. A leader that has another list refuses.
The field is optional, and a leader of 0.2.0 ignores it.

**Cost.** Such a call gets `EACCES` even if the new list would let it in too, as it already did after a `chmod`.

**Tests.** `no_name_is_made_by_an_access_list_that_another_machine_has_replaced`, and `a_kernels_check_counts_only_against_the_list_that_it_was_given`.
