# A write-only open gave the kernel an old size

A write-only `open` gave the kernel an old size, and an overlay's copy was cut short.

**Found by** the independent review of 4a7cdd4.

**How it showed.** One machine appended to a file. Another then opened it for appending through an overlay, whose copy lacked the appended bytes.
Without an overlay, the position after `open` and an append was too low, with no race.

**Cause.** If a file kept changing and `/proc` showed its caller in a write-only `openat`, the mount took the `GETATTR` for a permission check, and repeated the
size that it had last told. But overlayfs makes a real `stat` in the middle of that call, and the kernel keeps the size in either case.

**Fix.** The shortcut is gone.

**Cost.** One request to the home for each write-only open of a file that others keep changing. `budgets` now says so.

**Tests.** `posix::callers::overlayfs_copies_up_all_that_another_machine_has_just_appended` and `posix::writes::an_append_just_after_an_open_ends_at_the_true_position`.
