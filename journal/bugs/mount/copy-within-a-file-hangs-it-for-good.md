# A long copy within a file waited for its own cover

**Found by** a model that tested files' contents on real mounts.

**How it showed.** A hidden caller's `copy_file_range` of over 1 MiB, within one `O_RDWR` file and to an offset inside a page, hung for good. So did the file's readers on every machine.

**Cause.** The kernel makes such a copy with plain writes, which the mount compares with the source. After the first MiB it read more of the source,
while an earlier piece's cover kept all readers out. Two copies between two files could have waited for each other in the same way.

**Fix.** A write reads nothing. The copy ends short where the bytes end that were read before it began, as a copy by the mount does, and its caller goes on with another.
A debug build [asserts](../../../docs/design/waits.md) that no write waits for a cover. A record that a signal has left behind no longer makes a later write read a deleted source, either.

**What that broke.** The copy's record outlived the empty write that ended it, so a hidden caller's later write at that offset got `EINTR`. A model found that by trying, and the record now goes.

**Cost.** One more call for each MiB of such a copy.

**Tests.** `a_hidden_callers_long_copy_within_a_file_ends` and `a_hidden_write_succeeds_where_a_copy_has_ended_short`.
