# Parting the file system from the log

Status: current.

Parting the file system from the log: opaque state, typed operations, and what they cost.

## The problem

The client crate claimed two layers, but the code that takes locks and commits log entries matched on stats, lookups, appends,
transaction steps and directory entries. The store and the servers read link counts and intents out of every entry. A new write
had to be checked against nine matches that ended in a wildcard, so the compiler flagged none of them, and every caller took an
untyped outcome apart with a macro.

## The cut

- **The protocol** carries an object's state, its operations and their answers as bytes. Beside the state are a few plain fields:
  whether the object exists, its length, its count of stripes, the reply cache's low-water mark, whether garbage collection has
  work, whether it is about to be deleted, and who holds advisory locks. That list came from reading every use of the old metadata
  in the store and the server.
- **The log** is generic over `StateMachine`. All that it knows of an operation is one `Properties` value.
- **The file system** has one type for each operation, with its output, properties, limits and effect together. A list of their
  names makes the enum that travels. A new operation needs its type, its name in that list, its form on the wire, and a method on `Client`.

## What was weighed

These were reasoned from the code. Only the chosen ones were built, and none was timed alone.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How the protocol hides the state | Bytes | A type parameter would have reached every message, the store and the transport |
| Where the leader keeps the state | Decoded, and encoded once for each batch | Decoding for each operation would tax a cached `stat`, and a file with 4,096 locks has a large state |
| How the leader holds operations | A type parameter | Trait objects spare the `<S>`, but need a downcast for the state, and a way round the erased type of the output |
| Typed results | A type for each operation | One enum with conversions on its outcome is shorter, but nothing would tie an operation to its output, and its properties would again be in several matches |
| "Nothing was done, try again" | An error, `Conflict` | As outputs, these cases would be in every operation's type. As errors they also give the reply cache one rule: a failure changed nothing |

The plain fields repeat what the state says, so a hostile writer could make the two differ, and hide an orphan from garbage
collection. A server therefore decodes the state of each entry, derives the fields again and compares them.

## What it cost

**The product grew by 1,128 lines, 785 of them code.** The guess was that it would stay level. Each of 29 operations needs about
fifteen lines of frame where it had been an arm in three matches, and the trait, `Object` and the second form of the metadata are
new. A one-line form for operations with no limits won 54 lines back.

Some work is now done twice. A forwarded operation is decoded by the validator and again by the executor, and its bytes are copied
once more at each end. A `stat` that overtakes entries in flight decodes the committed state each time.

The simulator's fingerprints changed, as did every encoding, so they could not show that behaviour is the same. The evidence is the
simulator's 1,000 seeds and its tests that count round trips.

## What it found

Random bytes hardly ever decode, so the simulator's attacker would have lost its reach without failing any test. It now makes up the
file system's own types, and encodes them. That changed its dice, and seed 475 of the usual thousand then failed:

1. Holding server 0's credential, the attacker sent a greeting that made server 0 take its store for an old one.
2. It had also told server 0 that a version of its own inode was committed, while the peers committed another. Repair leaves such a
   disputed inode alone, so the rebuild never finished.
3. A rebuilding server's lack of an inode proves nothing, so its peers kept tombstones of honest inodes for ever.

The third step needs no attacker: a week's rebuild would have kept a week's tombstones. One rebuilding peer that has no version of
the inode no longer holds its tombstone back, and the same seed passed with that change alone. A disputed inode still keeps its store
from becoming intact, and in that run the servers tried to recover it again and again.

## What is still mixed

The protocol calls an object's id `InodeId`, and that type has the file system's directory bit and permission lock. The reports that
`sixfold top` collects, which name files, are protocol messages. Three of the properties (`is_step`, `keeps_hot` and
`is_void_if_deleted`) are general in form, but each exists for one need of the file system.
