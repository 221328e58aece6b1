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

Quotas are by credential, since ids and connections cost a peer nothing. [docs/security.md](../../docs/security.md#what-a-credential-can-use-up)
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

## Roles in detail

As of 01f28ed8.

The servers check every request against the caller's role. The rules are in
[one module](#what-a-peer-may-send-in-detail), `crates/protocol/src/validate`.

| Role | May | If it is stolen |
|---|---|---|
| none | learn the protocol's version, and see a server's certificate | |
| `read-only` | read every file, and take shared locks | Every file can be read. |
| `client` | also change every file | Every file can be changed, deleted or corrupted. |
| `admin` | also look into servers, evict clients, salvage a set, and set its count of inode numbers | As for a client, and any mount can be turned out, or a set stopped by a false salvage. |
| `server-N` | do what a client may, look into servers, and be server N and no other | As for a client, and server N can be impersonated. |
| `authority.pem` | issue any of these, and sign a new description of the volume | Make a new volume. |

**Users are the client's business**, as with NFS. Each operation carries the user that its mount names, and whoever holds the
inode's lock checks that user against the mode, owner and group. Nothing proves the name. Whoever has root on a client, or can read its credential, is therefore past all file
permissions. Keep credentials readable by root only, as they are when they are made.

A client's id begins with 16 bits of its credential's, and a server accepts no other id from it. So a machine
cannot end the sessions, or free the locks, of one that has another credential, unless those bits happen to be
the same. Machines that share a credential trust each other.

### Read-only clients

They get no exclusive locks, and a server ignores what they say about which log entries are committed. When a read needs
a recovery, because a writer died half way, they forward it to a server, whose home does the recovery. So
they read with two servers down too. File locks are stored in the file's inode,
so a read-only client cannot take them: `flock` and `fcntl` fail with `EPERM`.

They get no shared lock that a writer has or has lately wanted, and read such an inode only through a home. One that sits on an older grant holds
a writer up for 2.5 s, once for each inode that the writer's call changes.

Writers wait for the machines that [follow](../../docs/design/notices.md) their file. Those of one read-only credential can add 50 ms to each write, and beyond that take a quarter of the time, 0.9 s at once.

### What a writer is trusted with

Servers store log entries without knowing what they mean, and whoever holds an inode's lock decides what is in them. So a
`client` credential is trusted with **the whole state of any inode**, and can:

- write any data, attributes and names, with or without the lock, because a server applies any log entry that a writer calls committed;
- write or delete other clients' cached replies, intents, transaction records and file locks in that inode, and so make their operations
  *on that inode* fail, repeat or vanish;
- finish or abort another client's transaction either way, as every client may for one that has died;
- tell different servers different things, so that the copies of that inode never agree again. `sixfold status` then names
  the inode. `sixfold heal --salvage` ends a disagreement about what is committed, and no command ends any other. Other inodes are healed as ever, and a replaced disk [catches up without it](../../docs/design/healing.md#ruined-inodes). A server that alone was
  told of a commit repairs its copy, unless three of its peers restart before it has noticed;
- hold an inode up for 4 s at a time, with news of a log entry that never existed;
- hold another client's create up, by taking the id that it was about to use. That client then draws its ids at random;
- make anti-entropy list any number of inodes whenever one of them differs, by giving them ids that fall in one bucket;
- stop all writes, by filling the disks or the
  [room for unsettled inodes](../../docs/security.md#what-a-credential-can-use-up).

The one exception is the inode that hands out a set's [inode numbers](../../docs/design/admission.md#inode-numbers), which a `client` credential can only ask for more.

A writer cannot hide the restore of a set, or stop a running one, with false [marks](../../docs/design/admission.md#marks): the servers replace them with each other's word every second. A set that
stops whole within that second is mended once for nothing. A writer can forge another client's [receipts](../../docs/design/healing.md#what-clients-remember), and so hide a revert with memory from that client.

A writer cannot make a server or a mount crash, forge a [repair that it relays](replica.md#repair-through-the-leader-in-detail), act under a grant that another session holds or will hold, or forward an operation, begin a transaction or take a file lock in
another client's name. It changes what another client's operation means only in the ways listed, each of which takes a change to an
inode that the operation uses. A `read-only` credential cannot change the meaning of any operation.

## What a peer may send in detail

As of 01f28ed8.

Every request passes `validate::Validator` before a server sees it, and every reply passes `validate::reply` before a mount or a
server's own client does. An invalid request ends the session, with the reason in the reply and in the server's log. An invalid
reply ends the connection. A client holds its own operations to the same rules, so a program gets `ENAMETOOLONG` or `EINVAL`.

| What | Limit |
|---|---|
| A request | 32 MiB, and 4 million numbers, strings and lists; 512 KiB from a read-only client |
| A name; a key; a symlink's target; an extended attribute | 255, 512 and 4,095 bytes; 64 KiB |
| Any item, such as a client's cached replies | 2 MiB |
| A read or write; a fetch | 1 MiB; 512 stripes |
| An inode | It must belong to the server's set |
| The id of a forwarded request or a new transaction; the owner of a file lock | It must name the session's client |
| Metadata | 1.5 MiB. At 1 MiB it takes no more transactions |
| A log entry's sequence number | One more than the last. A recovery entry may add 2^24, and one for each epoch |
| An epoch | 2^24 above the server's promise |
| A lease | 2 s |

A log entry whose metadata, items or numbers are too large is dropped without ending the session, because its sender may only be building on
what a hostile holder left.

## What a credential can use up in detail

As of 01f28ed8.

These limits are for each server. Machines that share a credential share them. `sixfold_server::Limits` and
`crates/transport/src/quota.rs` have the numbers.

| For each credential | Limit | Beyond it |
|---|---|---|
| Connections; sessions | 8,192 each, and connections for half of the server's limit on open files | Refused, with the reason |
| Bytes in connections' buffers, with the fragments that have been asked for and not yet read from disk | 4 GiB, and 48 MiB unread on one | A connection that buffers over 512 KiB is dropped |
| Fragments that one connection has asked for and not read | 8 MiB | The connection is dropped |
| Locks held or waited for; open files and file locks together | 16 million each | The session that asks is ended, with the reason |
| Forwarded requests under way | 2 GiB, and half of that for those that wait for file locks | Handed back, to be sent again |
| The home's cache and its records of read leases, for all credentials together | 512 MiB | The least recently used inodes are dropped, and their leases recalled |
| Reads that wait for the disk; pages and answers in one tick, of 100 ms at most | 16,384; 256 MiB | Refused, and the client asks other servers |
| Recovery promises on inodes that do not exist | 65,536 | No answer until garbage collection has removed older ones |

| For all peers together | Limit | Beyond it |
|---|---|---|
| Clients' connections | Five eighths of the server's limit on open files | Refused, with the reason |
| Log entries buffered out of order | 256 MiB | The largest are dropped, and repair makes up for them |
| Metadata and prepared entries of unsettled inodes, which are those that garbage collection still has to look after | 4 GiB, and for one inode 29 MiB of ordinary entries and one recovery entry of as much | Writes wait, as on a full disk, while the servers collect garbage |
| Requests that have been read, and wait for a busy server or home | 32 MiB for each of the two, counting 256 bytes more than its length for a request | The server stops reading |
| Answers to queries that wait for a sync | 512, and 256 MiB | Refused, and asked again |
| Requests that wait for their inodes to be read from the index | 64 MiB | The server reads the index itself, and all others wait meanwhile |
| Reads of one inode's items from the disk | 2 at a time | The rest wait |
| Inodes that peers want repaired | 65,536 | Left to the next anti-entropy pass |
| Evicted clients | 65,536 | `sixfold evict` fails |

These numbers are for a farm that shares one credential, and a server with 48 GiB or more, of which one credential that reaches them all can take about half. With less memory, in the
machine or in the server's control group, the limits on buffers, locks, open files, forwarded requests and unsettled inodes shrink in proportion, down to a sixteenth at 3 GiB.
