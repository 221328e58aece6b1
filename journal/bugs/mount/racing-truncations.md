# Truncations on several machines stalled a mapped file, and `sendfile` sent zeroes

**Found by** an attempt to break the fix for [an unchanged store](unchanged-store.md).

**How it showed.** Three machines stored into one mapped file, wrote it and truncated it. Calls took up to 2.9 s on a busy machine, and mounts missed other machines' notices. A test written from the cause found zeroes in what `sendfile` sent.

**Cause.** A read that stops short keeps its pages locked [until the kernel's size has been lowered](sendfile-copies-zeroes.md). Two waits for those pages kept that from happening.

- A truncation here had been answered, and was waiting to drop them. The kernel takes no other size until that call returns (`FUSE_I_SIZE_UNSTABLE`), and another machine had cut the file further meanwhile.
- A raise of the size was waiting for them, with the lock that a lowering needs.

Each cycle ended when the read gave up after half a second, and answered with the size still too large. Several such waits could add up in one call.

**Fix.** A raise gives way after 50 ms to a read that awaits a lowering, and that lowering starts no raise of its own. A read does not wait if it sees the truncation waiting. Where the size stays too large, a read for `sendfile`
or `splice` fails with `EINTR`, which frees the pages, and the call works when it is repeated. The same run's slowest call then took 0.7 s, and 0.24 s with only stores and truncations. Without the first part, that was 0.75 s.

**What is left.** An error would kill a program that has mapped the page, so a read for a mapping gets its pages, and so does one whose caller `/proc` hides. A `sendfile` that takes such a page before the truncation has dropped it sends
zeroes up to the truncation's size. A request does not say which of the two it serves, and no reply both frees the page and leaves it unread without an error.

Stalls remain too, as the known issue `truncated-mapping`. For a hidden caller of `truncate`, the read still waits its half second. A mount that cannot open a file by its handle had calls of 3 s. [A later fix](refresher-lost-the-path.md) removed its wait for the page, but on a very busy machine its calls still took over 1 s.

**Cost.** The `EINTR`. An independent review by a model found that it needs no second truncation. An append or a `chmod` here waits for the same page: beside those and another machine's truncations, 6 of 8,800 calls of `sendfile` got it,
and beside a truncation here 25 of 6,000. With no change here, none of 11,000 did. `sendfile_is_not_interrupted_while_another_machine_shortens_the_file` is expected to fail. The random histories allow the error only in these cases.

**Tests.** `sendfile_sends_no_zeroes_while_two_machines_shorten_the_file`, which failed before. Its twin with a hidden caller and a test of mounts without privilege show what is left. The stall that is fixed has no test, since a busy machine alone can slow those calls as much.

**Since then,** [page leases](../../decisions/page-leases.md) have replaced the handling of cached pages. That entry says what is left.
