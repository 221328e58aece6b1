# An overlay's copy lacked its `trusted.` attributes

**Found by** a model that tried to break [the hiding of those names](../security/container-root-sees-trusted-names.md), with an `rmdir` by a root that lacked `CAP_SYS_ADMIN`.

**Cause.** The mount showed the names within a list of calls that may copy a file up, and the list was not whole. The leader also checked the thread's own capabilities before it gave a value, although the kernel had checked those that overlayfs lends.

**Fix.** User 0 is shown the names in every call but a listing, by any of its numbers. A hidden call shows none, unless it is a ring's worker, which cannot list. We had missed that at first. The kernel's check stands for a value.

**Cost.** None.

**Test.** `an_overlay_copies_trusted_attributes_up_for_a_root_without_its_powers` and `so_it_does_for_an_open_through_a_ring`.
