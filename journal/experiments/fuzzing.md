# Fuzzing the decoder, the servers and the log

The decoder, the servers and the log reader.

Bytes from a peer or a disk must never cause a panic or an allocation without bound. The three targets in `fuzz/`
ran under libFuzzer on one core each, with overflow checks on, no sanitizer, and a limit of 64 MB on any one
allocation. These are the last runs, after the fixes below.

| Target | Seconds | Inputs | Peak memory | Failures |
|---|---|---|---|---|
| `wire`: the decoder, on up to 64 KiB | 621 | 65,660,076 | 34 MB | none |
| `requests`: six servers and a hostile caller | 621 | 418,823 | 43 MB | none |
| `log`: a store that opens an edited log | 621 | 2,859,968 | 34 MB | none |

## What was found

**The log reader believed any entry with a good checksum.** With the checksums put right after each edit, the fuzzer
needed seconds to make a length underflow. Chance damage would hardly get that far, but the check is cheap: an entry
whose spans make no sense now counts as damage, and the store starts afresh.

**One message could contain itself.** A look "supposing" some transactions held another look, which could be of the
same kind, so a few bytes a level would have nested it until the decoder's stack overflowed. Any credential would have
done. This turned up while reading the types to write the target, not in a run. The type is now flat.

## A clean run that meant little

The first `requests` target ran for ten minutes without a failure. Then I counted what its 2,563 kept inputs did: on
three of them server 0 accepted a record. A record needs an exclusive lock, that very grant, and a rising stamp, and
chance seldom gets them all right. The target now takes the lock and fills those in. Of 5,717 kept inputs, 524 have a
record accepted and 525 a relayed operation.

In none does server 0 learn a record without a grant, so that path has only the simulator's honest clients. Nor does a
target feed a client with hostile replies, beyond decoding them: servers are trusted.
