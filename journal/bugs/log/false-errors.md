# An error that was none, and errors that went unreported

An `EIO` with every server up, and decoding errors that passed for absence.

## `EIO` with every server up

A mount was cut off for 4 s during an unlink or rename, while another removed the same file. It got `EIO`, and its log said that too few servers agreed.

We wrote the simulator's [brief cut](../../../testing/sim/src/run/brief_cut.rs) to reproduce that. On the old code, 44b5a01, 29 of 300 runs failed: 12 unlinks, 9 links,
6 renames and 2 removals of a directory. Each gave `Undecided` with no server down. The order of events is:

1. The client sends the intent for the file, and is cut off. The update is now in doubt.
2. The other client aborts the intent if it arrived, and unlinks the file. The servers delete it, and its receipts with it.
3. The first client comes back and retries. With no receipt to go by, the outcome is unknown.
4. An unknown intent cannot have changed anything, so the error was turned into the nearest that says so, which was the one about servers that disagree.

Step 3 was too careful. An inode is not deleted while it has an intent, and the intent's client is still waiting, so it has not committed. Whether or not the intent was ever laid,
it is void. The retry is now told that the inode is gone, as a first try would be, and the client looks the name up again. All 300 runs pass.

We also weighed keeping receipts in the tombstone. That would settle every kind of update, but only for the few seconds until the tombstone is erased, and it would make tombstones large.

A vote or a commit is different, since it may have decided its transaction. If its directory has been deleted meanwhile, the outcome really is unknown, and the call still
gets `EIO`. So does a write in doubt to a deleted file. Step 4 now has an error of its own, `Interrupted`, and no error lists an empty set of servers as silent: it says that all of them answer.

## Decoding errors

We read every call of the decoder, and every discarded error in the store, the server and `fsck`. The store already stops at a row or log entry that does not decode. These did not:

| What did not decode | Was taken for | What our test saw on the old code |
|---|---|---|
| A directory entry, in a lookup or a transaction | A free name | `ENOENT`, and a link then overwrote the entry |
| The same, in a listing | Nothing | A listing that succeeded |
| A receipt | An update that never ran | An append ran twice |
| A remembered vote | A refusal | Half of a committed rename was aborted, which left the file with no name |
| The last bytes of a log frame with a good checksum | The frame's end | Found by reading; it has no test of its own |

The first four now log the inode and the key, and fail with `Damaged`, which is `EIO`, before anything is changed. A retry whose receipt is damaged fails as unknown. The last counts as damage to
the store, as an entry that does not decode always has. One place still passes over a bad entry: the guess at which file `rm -r` will remove next, which decides nothing.

Checksums stand between a disk and these items, so only a bug, a change of format or a hostile writer can cause this. No tool repairs such an item. A damaged entry stops its directory from being listed, and a damaged
receipt or vote stops its inode's receipts from being pruned.

## Why the checks missed it

- The simulator excuses every failure of a client that a fault has struck, and in a storm of every client. Nothing said that a cut shorter than
  the client's own patience must fail no call.
- No test read an error's text against the state of the servers.
- The tests damage disks, and the checksums catch that before any item is decoded. None stored a bad item under a good checksum. The tests now spoil items on their way to the servers.
