# A lost page lease breaks the seal of SQLite's index

Status: current.

An exclusive page lease may name one byte, its **seal**. If the lease ends with stores that may be lost, the leader zeroes
that byte before anybody else uses the file. SQLite then rebuilds its index from its log. This ended `last-wal-commit`.

## The problem

In WAL mode SQLite syncs a commit to its log, notes it in an index that is a shared mapping, and unlocks byte 120 of that index.
It never syncs the index, and ignores the unlock's result. On one machine that is right, because the memory lasts for as long as any user does.

Here the memory can die while another machine's connection lives. The survivor trusts the old index, and overwrites the commit.
We had that only by reading. So a preloaded library now kills or stops the mount at that very unlock. In both cases SQLite
reported the commit, and the other machine counted one row where there should have been two.

## The options

| Option | Verdict |
|---|---|
| Save the stores at the unlock | We had that. It saves every commit but the one that the fault meets |
| Fail the unlock | SQLite does not look |
| Kill the program before its unlock returns | A mount kills nobody by default, and a dead one cannot |
| Kill the file's nodes on all machines | Every survivor would get `SIGBUS` for one machine's crash |
| Store an invalid header at each lock, and a valid one at each unlock | One more commit for each of SQLite's, and any recall between the two saves the valid one |
| Have the leader recognise the header | The servers would change a file for its contents alone, a backup's copy too |
| **The holder names a byte to be zeroed if it is lost** | Built. It adds no message to a commit |

SQLite already allows for a writer that dies between its two copies of the header: `walIndexTryHdr` refuses a header whose `isInit` is zero
or whose copies differ, and `walIndexRecover` follows. The log has every reported commit, so nothing else is needed.

The mount seals a node when a program takes an exclusive lock on exactly byte 120 of a file whose name ends in `-shm`.
A lease that it has by then is given back and taken again, once.

An unlock no longer saves sealed memory, since a crash breaks the seal whatever has been saved. In three runs of 100 commits on a loaded machine,
one took 11 to 15 ms while each unlock dropped the pages, and 17 to 22 ms while it [wrote them back](../bugs/mount/saving-drops-pinned-pages.md). It now takes 9 to 11 ms.

## Every way in which stores are lost

Our first plan zeroed the byte only where a rival ends a lapsed lease. Listing the other ways found four more.

| Way | What happens |
|---|---|
| The mount lives, but cannot commit, or is stopped | It revokes its own lease, where it used to give it back |
| An operator revokes the lease, or it is cleared away after a week | The holder stays in the inode's state without its record, until its seal has been broken |
| A shared lease stands in, because the set cannot commit | That is refused while a program has the writer's lock, and that lock is refused while one stands in |
| A read-only client passes a lapsed lease | It can break no seal, so its page-in is shown a zero there |

A machine that dies while it only reads breaks the seal too, if it has written before. That costs one needless rebuild.

## Tests

`sqlite_in_wal_mode_keeps_the_commit_during_which_its_mount_dies`, its twin for a pause, and
`a_seal_is_broken_unless_its_lease_is_given_back`. `no_writer_of_sealed_memory_stores_without_the_exclusive_lease` covers the stand-in.
