# One message that killed six servers

Status: current.

One message that killed six servers: checking all input in one place, quotas, and an attacker for the simulator.

A read-only client relayed a look at an extended attribute with a 70,000-byte name. The combiner fetched that key, the table's
library asserted that no key is longer than 65,535 bytes, and the server aborted. The combiner then asked the next server. A plain
fetch with such a key killed one server. Both are now tests with real processes, in `crates/sixfold/tests/cluster/hostile.rs`. At
44b5a01 both fail with "a server has died", and the library's assertion is in the servers' logs.

## Why the checks missed it

- **Limits were checked where somebody had thought of them.** Keys in records had one, and keys in fetches had none. Names had one
  in a lookup and in `setxattr`, and none in `getxattr`. Nothing showed which fields had been considered.
- **The fuzzer's table was a `BTreeMap`,** which takes any key. Its inputs were also encoded messages, so a long key needed a long input.
- **The simulator's clients were all honest,** and it did not run the check of roles at all.
- **Nothing ran the fuzzers.** They were outside the workspace, so `./check` did not even compile them.

## Where to check

| Option | For | Against |
|---|---|---|
| Add the two missing checks | Five minutes | The next field would be missed in the same way |
| Types that cannot be decoded unless valid | No invalid value can exist | Ids need the session's client and the server's set, and the disk shares these types |
| One module that names every field (chosen) | A new field does not compile until it has a limit | Each driver of a server must call it |

It paid at once: changes to the messages that were made at the same time stopped at a compile error in that module.

**A fixed limit on a number only moves the cliff.** My first plan was to refuse any sequence number over 2^62. A hostile writer
would leave an inode at exactly that, and the next honest holder would lose its session, with all its locks. So there are two verdicts.
A request is refused only for what no honest client can derive from valid state, and anything else that is too large is dropped.
Epochs and sequence numbers may rise only by a step. A server that is asked for a promise beyond its step goes part of the way,
because otherwise one high promise on two servers would keep the other four from ever agreeing to a takeover. Epochs grew to 64 bits,
so that the step (2^24) could be more than failed takeovers add in a week.

Reading the code for relatives turned up these, none of which had been seen in a run:

- A server took a record or a prepare under a grant from **any** session, and grant ids are a counter. The holder would have got the acknowledgement.
- A vote could name another client's transaction, and so overwrite that client's peg.
- A barrier could build on a stamp with an older epoch and a huge sequence number, because stamps compare by epoch first.
- One byte on the wire can be an edit of about a hundred bytes in memory, and a request was decoded before its role was checked.
  Decoding now gives up after 4 MiB of numbers and lists, and a read-only client's request may have 512 KiB.
- A connection's 64 MiB of unread replies were checked only after a whole batch had been encoded.
- Link counts, sizes and counts of permits from the last holder's head could overflow in the next holder.

## What a server keeps

Quotas are by credential, since ids and connections cost a peer nothing. [SECURITY.md](../../docs/SECURITY.md#what-a-credential-can-use-up)
lists them. They come from arithmetic on 600 mounts, and have not been tried with 600. Sessions, locks and pins are only ever added to an
account, which is counted afresh from the tables when it reaches its limit. So the many places that free them cannot get the count wrong.

The memory of unsettled inodes has one limit for all peers. A limit for each credential was the first plan, but a relayed write is made
under the server's credential, so an attacker could have used up the healer's quota.

## The attacker

`crates/sim/src/hostile` makes up messages by playing the part of serde's decoder, so it attacks a new field without being told of it.
The simulator gives it dice from a seed, and the fuzzer gives it its input. In 2,000 seeds it had 242 runs, with 2,213,473 requests
allowed, 74,622 dropped and 50,801 refused. Its first find was an overflow in the new validator, which counted a record's runs by their spans.

| Planted bug | First caught by seed | As |
|---|---|---|
| Records are taken under another's grant | 15 | Not linearizable |
| Keys are not checked | 8 | A server stopped on a sound disk |
| Sizes are not checked | 222 | An overflow |
| No quota on locks; on relays; on parked records | 7; 8; 8 | A server keeps too much |

The check of relays first counted each as 1 MiB, and so failed on 25 relays of any size. It now adds up their bytes, as the limit does.

## The fuzzers

All on real stores in `/dev/shm`, with overflow checks, on a busy machine.

| Target | Seconds | Inputs | Result |
|---|---|---|---|
| `requests`, with both checks of a key's length removed | about 70 | 2,173, from an empty corpus | The library's assertion, as in the report |
| `requests`, with the check of replies removed | 240 | 3,700, from an empty corpus | Nothing |
| The same, from the corpus of the runs below | under 400 | 9,982 | A healer repeated a false bucket, and lost its session |
| `requests` | 3 × 200, 2 × 300, 2 × 481 | 58,135 | Nothing |
| `log` | 300 | 112,827 | Nothing |
| `wire` | 200 | 24,222,187 | Nothing |

The real table makes `requests` slow: 20 to 30 inputs a second, where it did 670 in memory. The first `log` run on real folders was
clean and worthless. Its corpus stayed at two inputs, because it looked for the log in the wrong folder. It now asserts that it has found one.

## Checks that an audit found too weak

Each was made stricter, and then shown to fail with a fault planted in the product.

| Check | Planted fault | What it said |
|---|---|---|
| Greetings may lie about peers | An unchecked addition to an accused generation | An overflow |
| A flood is weighed by the allocator | The executor estimates 64 bytes for a request | 157 MB under a limit of 8 MB. With no fault it is 13 to 15 MB |
| A granted file lock needs five servers | A lock that could not be committed counts as granted | "Acknowledged with only 0 servers", on seed 1 |
| Only a move of that directory excuses `ESTALE` | Removing an open directory always gives `ESTALE` | Several trials of seed 2 had no explanation |
| The loser of a race to create gains no access | The mount skips its check | A file of mode 600 was opened |

The lies found a real bug, on 2 seeds of 60. One greeting with the largest count of rebuilds kept a store old for ever, because a store is rebuilt by
passing every count that its peers remember. A fixed ceiling would only move the edge, so one greeting now raises a count by at most 2^24. Then 600 seeds passed.

We guessed wrongly twice. The first weighing found 47 MB, but most of that was the executor's cache of inodes, which has a limit of its own, so
the test now sets that limit and allows for it. And taking `O_TRUNC` out of the rights that an open needs went unnoticed, because the truncation
checks the right to write again. The test fails when both checks are gone.

## What is left

- **A writer can ruin an inode so that its copies never agree,** by calling a record saved that it sent to three servers. The servers then
  try takeovers on that inode without end. After a hostile writer, the simulator therefore demands level copies only of the honest inodes.
- **Such an inode keeps a store that has lost data from ever catching up.** Seed 2889 showed it at 3fa8c5f, alone in 4,000. An attacker
  with server 0's credential made that server take itself for old, and the server could then not finish a sweep, so its peers kept their
  tombstones. It is not fixed: the seed has since passed only because other changes moved its timing. A sweep needs a way to set aside an inode that it cannot repair.
- The limits bound a server, but at over 20 GB for one credential.
- A server that lies is kept from crashing its peers, and from nothing else. Only the fuzzer has one, and no mount is among its listeners.
