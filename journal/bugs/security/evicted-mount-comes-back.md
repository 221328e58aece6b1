# An evicted mount wrote again after the servers had restarted

**Found by** a model that tested the operator's tools, at e036ebb7.

**How it showed.** A mount lost its link, was evicted, and came back after a rolling restart. It went on writing.

**Cause.** The ban was [only in memory](../../decisions/seeing.md#eviction), and rested on the client's having heard of it.

**The options.**

| Where to keep it | Verdict |
|---|---|
| The volume's description | Only the authority can sign that, and `evict` takes an `admin` credential |
| The store's ledger | It needs a new level, so a volume would wait for its upgrade. And ledgers are copied on one peer's word, which would let a server's credential evict |
| A file beside the kept description, and every greeting | Chosen |

**Fix.** A server syncs `sixfold-volume.evicted` before it answers. One that has missed an eviction, or has a new disk, takes it from the greetings of two peers.
A client that two servers call evicted calls no server again, which covers a set that is added or restored later.

**Cost.** Nine bytes in each greeting for each eviction, for good. A set remembers 65,536, and then refuses more. Release 0.2.0 ignores the file and the field.

**What nothing can do.** If every disk of every set goes back to before the eviction, nobody knows of it any more.

**Tests.** `an_evicted_mount_that_has_heard_nothing_stays_out_after_restarts_and_new_disks`, and `one_peers_word_evicts_nobody_however_often_it_is_given`.
