# The field's words

## The problem

We had named each idea as we met it, and avoided the usual terms because none fitted exactly. The glossary grew to 97 words, and
the code had some twenty more. A model that knew Ceph and Raft found that this knowledge was no help, and quoted sentences
such as "what hangs on its pegs becomes commits in its head". "Turn" had five meanings.

## Old words and new

Journal entries from before this one stay as they were written. This table translates them.

| Old | New | Old | New |
|---|---|---|---|
| cell | fragment | combiner; to combine | executor; to execute forwarded operations |
| fragment | fragment range | guest | remote caller |
| record | log entry | polite request | lock request that prefers forwarding |
| draft | batch | portion | slow start |
| stamp | version | lag | latency |
| head | metadata | hold back | backpressure |
| saved | committed | setback; trouble | failed attempt; failure streak |
| pending | prepared | doubt | suspect a connection |
| parked | buffered | decider | primary |
| shelved | superseded | commit (the noun) | transaction record |
| standing | replica state | fence (of a transaction) | abort watermark |
| level, in step | in sync | peg | vote slot |
| tenure | lock term | bid | reservation |
| holder | leader, or lock holder | head start; clearing | speculative intent; unlinking ahead |
| seat; flight | follower; entry in flight | permit; side lock; glance | permission lease; permission lock; leased `stat` |
| takeover | recovery | pin | open reference |
| prepare (in Paxos) | request a promise | reap | collect an orphan |
| barrier | recovery entry | sweep | anti-entropy pass |
| spare | redundant fragment | chores, tidying | garbage collection |
| receipt | cached reply; reply cache | mend | repair fragments |
| floor (of receipts) | low-water mark | ghost | a stale replica of a deleted inode |
| look; update | read operation; write operation | the store's log | write-ahead log (WAL) |
| relay | forward; forwarded request | entry; frame (in the store) | WAL record; WAL batch |
| door | acceptor | heap | extent store |
| lane | I/O thread | table; layer | index; memtable |
| errand | queued task | badge; office | principal; admin directory |
| station | a server's I/O | mourner | fd keeper |
| raiser; trail | size notifier; a thread's history | filling; redate | creating ahead; `SetCreationTime` |

Loans, hints, guesses, rushes, visits, sights, waves and gathering have no new names, because those mechanisms are gone.
The load generator's "floor", the least that a durable write can cost, keeps its name.

## How we renamed

**By hand, crate by crate,** would have given better sentences. But the crates were about to be split, and every move would have
conflicted with every rename. **One search and replace** cannot work, because the new words were already in use: "fragment",
"entry", "version", "batch" and "index" all meant something else, and "record" and "entry" had to swap places in the store.

So one script did it, in one commit. It told code from comments and strings, gave each rule a scope of files, and made all its replacements at once.
We then rewrote the comments and documents by hand.

The danger in a rename is capture: two variables get one name, one shadows the other, and the code still compiles. The script
listed each function in which two names would become one. There were four. We then ran 300 seeds of the simulator before and after, and
compared their fingerprints, which cover the time, sender and receiver of every message. All 300 were equal.

## Choices that were not obvious

- **"Prepared" forced a second rename.** Our first phase of Paxos was a message called `Prepare`, which prepares no entry. It is now `RequestPromise`.
- **"Lock term", and not "term".** Raft's term is closer to our epoch. The epoch rises only in a recovery, while a lock term begins whenever the lock moves.
- **"Principal", and not "identity",** for what a certificate says. `Identity` was already the user behind an operation.
- **"Partial" stays.** We had meant to call such a replica "rebuilding", but `status` uses that word for a whole store that has lost data, and a replica in
  quarantine is partial without being rebuilt.
- **"Committed" now has two uses,** for a log entry and for a transaction. A transaction has committed when one particular log entry has, so we accepted that.

## What went wrong

The compiler checks only that identifiers agree: it did not mind when the first step of a salvage, also called `Prepare`, became `RequestPromise`. Nothing
checks prose. The script turned "its live heap was level" into "its live extent store was in
sync", and a test that "records each call" into one that "log entries each call". Where it was right it was often clumsy: "a server supersedes the log
entries that a recovery entry supersedes". We found these only by reading, so some may remain.

Equal fingerprints did not show that every test still passed, and we had not run the models' tests. When two promises break in one state, the model
checker reports the one whose text sorts first. The new words changed that order, and one test failed until a promise was reworded.

Nor did new words make the protocol's page readable. Its rules had been given without the races that they prevent, and it had to be written again.

## What an independent reader found

Once the crates had been split, a reader who had written none of it followed one write from the mount to the disk, and added a small operation.

| Finding | What we did |
|---|---|
| The walk in `ARCHITECTURE.md` was wrong twice. It put a prepared entry in the memtable, which gets it only once it is committed. It had replies validated in the wrong crate | Corrected both |
| It left out the neighbour's fragments, the fetch of a partly written stripe, and two ways in which news of a commit travels | Added them |
| They had to double back at eight places where the walk skipped a hop, such as `Engine::submit`, which only queues | Named each hop. We did not remove any |
| Following the recipe for an operation failed a test of the wire's version, which nothing mentioned | The recipe names the test, and the test says what to do |
| Five names misled: `invariants::log`, `Disk::write`, `Inode::prepare`, `Share` and `has_news` | They are `append_checked`, `write_and_sync`, `make_ready`, `AckState` and `commit_unannounced` |
| Five comments could not be parsed | Rewrote them |
| Six terms were in no glossary | The glossary links to where each is defined |

We had written that walk from the functions at its ends, without following every call between them. The reader has not seen the new one.

## Three words that had two meanings

A later review found three more. Entries from before it use the old word for both meanings.

| Word | It still means | The other meaning is now |
|---|---|---|
| fence | To cut off whoever has lost a lock, as by a fencing token | **turnstile:** the fanotify mark at which reads wait for the mount |
| hold | A `chown` that the mount leaves unanswered, to keep the kernel's lock on a file | **earmark:** an intent that keeps a name as it is. **Seize:** the operation that only takes a lock |
| admission | A set's return to service, once it knows that it has not gone back | **place:** what a call has at a gate |
