# A truncation deadlocked with a read into a mapping

**Found by** a model that tested files' contents on real mounts.

**How it showed.** Three threads stored into a mapping and read another file into it, while a fourth grew the file. After about 100 truncations the program hung,
outlived `SIGKILL`, and hung the file on every machine.

**Cause.** The read shared the node's turn, and swept a page with stores. That write-back waited for the truncation's answer. The truncation waited to share
the turn too, which is fair, behind a page-in that wanted it alone, and so waited for the read. A write cannot close this circle, since it has the inode's lock.

**Fix.** A truncation no longer takes the turn. It waits only for a page-in whose read has begun, on a lock of its own. The mount's waits now have
[one order](../../../docs/design/waits.md), and a debug build asserts it at each wait, whether or not the circle closes.

**Cost.** None.

**Test.** `reads_into_a_mapping_go_on_beside_truncations`.
