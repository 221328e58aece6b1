# An old disk filled with quarantine, and blocked writes

**Found by** a model's test of the operator's tools, on real processes.

**How it showed.** One disk of a set that was 70% full went back to a copy whose files had since been deleted, while another server was down. A create got `ENOSPC`.

**Cause.** A full disk freed its quarantine on the word of four peers only if no store had lost data. That counted its own loss.

**Fix.** A store that is catching up needs only the four intact peers. A folder that was set aside as damaged keeps the stricter rule, since nothing has been compared with it.

**Cost.** If those four have gone back unnoticed, the copies are erased.

**Test.** `old_disks_free_their_quarantine_to_catch_up_with_four_intact_peers`.
