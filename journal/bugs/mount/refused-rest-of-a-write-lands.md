# The rest of a long write was refused, and landed all the same

**Found by** a model that paused two servers during a write of 48 MiB.

**How it showed.** The call returned a short count, and the write of the rest got `EROFS`, which says that nothing has changed. The file later had 1 MiB beyond that count.

**Cause.** A later piece had failed with its outcome unknown, and the kernel drops such an error in favour of the count. The mount [allowed for that](short-append-lands-twice.md) only in appends.

**Fix.** After such a piece, every write to that file that the servers do not take gets `EIO`, until one succeeds. The writes of a `splice` or `sendfile` count as pieces too.

**A wrong turn.** We first kept that by open file. A model that tried to break the fix wrote the rest through a second.

**Cost.** None while the servers answer.

**Test.** `the_rest_of_a_short_write_is_not_called_refused_if_its_bytes_may_be_there`.
