# Two read-only sessions stopped a writer

Two read-only sessions kept a writer from its lock for good.

**Found by** the independent review of 4a7cdd4.

**How it showed.** Two sessions took turns to ask three servers for a shared lock. A write to that file failed with `EIO` after 100 s.

**Cause.** A writer with four grants that is recalled releases everything after 0.2 s, so that it cannot keep readers out. At that moment the other session got fresh grants, and
the 7 s for which a holder may ignore a recall began again.

**Fix.** A server refuses a read-only session any lock that a writer holds, waits for, or has asked for or released in the last 3 s. So from a writer's first request, which goes to all six, there
are no new grants to readers of that kind, and the old ones end 2.5 s after their recall. An honest read-only mount reads through the homes in any case.

Letting the writer keep its places where it waits is not enough: the reader takes fresh grants where the writer gave its own up, and so moves from one pair of servers to the next.

**Cost.** The hello has a field and the replies a variant. A read-only mount that no home will serve cannot read an inode while a writer holds its lock.

**Tests.** `a_reader_that_ignores_recalls_holds_a_writer_up_for_ten_seconds_at_most`, and the two about a read-only client in `crates/server/tests/server/locks.rs`.

**Tried against it.** A read-only mount kept reading a file that another mount kept overwriting, while one server was killed. No read was stale, and no call took a second.
