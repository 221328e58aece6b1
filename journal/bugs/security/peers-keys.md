# Keys, counts and log lines that a peer chooses

Colliding keys, a guessed grant, a false count and a flooded log; and the wait after a long outage.

[The first round](../../decisions/hostile-peers.md) checked each message by itself. Outside testing at 79eb0a9 then did harm with messages that
were all valid. Every figure below is from a busy machine, and "before" means that commit.

## Hash tables

Our tables used FxHash, which multiplies by a public constant. Multiplying by the inverse gives as many colliding inode ids as one likes.
A read-only client that sent 200,000 of them as open references froze a set for two minutes. In our own test 100,000 such ids
cost a server 7.6 s of processor time, and ordinary ones 9 ms.

| Option | For | Against |
|---|---|---|
| Change only the tables that a peer fills | No cost elsewhere | Inode ids reach nearly every table, the mount's too, and each new table would need the same judgement |
| Ordered maps everywhere | No key, and a fixed order | A lookup among millions of locks follows several pointers. Not timed |
| The standard library's tables | No code of ours | The simulator cannot fix their keys, so one loop over a table would stop a seed from replaying |
| `foldhash` or `ahash`, with a random key | Nearly as fast as FxHash | A peer can time its own requests for as long as it likes, and neither has had SipHash's scrutiny. Not timed |
| SipHash-1-3 with a key for each table, which the simulator derives from its seed (chosen) | The standard library's own choice of function | 40 lines, and some instructions |

We expected SipHash to cost 1 or 2%, and meant to try `ahash` next. Under `cachegrind`, seeds 0 to 15 of the simulator took
19.696 billion instructions before and 19.769 billion after, which is 0.4% more. The simulator's own work is in both totals, so the product's share
is somewhat higher. That left nothing worth a weaker function. Every counter of those 16 runs was unchanged, although every table's order had changed.
A test refuses the usual weak hashers as dependencies of the product.

## A search that was as bad as a collision

Looking for relatives, we found that a server searched all of an inode's buffered log entries whenever another arrived. 50,000 entries
for one inode cost 11 s, and for as many inodes 0.1 s. The search now covers the newest 64. An honest holder has four entries in flight,
and whatever is older has been committed or abandoned. Searching the oldest 64 would have been shorter to write, but the entries that
failed recoveries leave behind could then hide the one that matters.

## A grant that had not been issued

Grant ids count up. A server dropped an entry that named *another session's* grant, but buffered one that named a grant which
nobody held, because that is also what an honest late entry looks like. When the grant was issued, the entry was accepted under it, and its acknowledgement
went to the new holder.

Random grant ids would only have made the guess hard. Dropping every entry without a standing grant would have cost a repair whenever a holder's last entry
arrives after its lock has moved on. Instead the server now erases its own grant from any entry whose sender does not hold that grant on arrival.
The entry is then like one that never named a grant here: it can be applied once it is committed, and is never acknowledged. That one rule replaced the
check for another session's grant.

## What a mount reads from the volume

The count of inode blocks was checked against 51 bits, and an id had since shrunk to 48, so a false count reached an assertion in every mount.
The limit is now derived from the id's own constant. We wanted creates to go on after a false count, and found no safe way: the count is the only
record of which ids were ever used, and a deleted inode's id must not come back. Creates get `ENOSPC`, and the log says why.

We read every assertion, `expect` and sized allocation in `fs`, `log`, `fuse` and `server`, and found no other that stored state can reach.
The simulator could not have found one, since its honest clients keep away from the attacker's inodes. A new test has them use those inodes, and 3,000 of its
seeds passed. Another runs programs on a real mount over absurd attributes. Both also pass on the old code. The reading did find items that a mount believed:

- A name could lead to inode 0, which the kernel takes for "no such file", or to an id that the mount uses for an alias.
- An entry at the last position would be listed again and again.
- A symlink's target or an extended attribute could have megabytes.

All now give `EIO`, as an item that cannot be decoded does.

## The log

Requests before the hello got one line each, 91 MiB in 5 s. Four parts of the code already had rate limits of their own, and about sixty statements had none.
The limit is now in the program's log formatter, by statement: 100 lines at once, then one a second, each cut at 4 KiB. One allowance for the whole process would have
let a flood hide the line about a failing disk. The transport's own limit went. The three for slow requests remain, and are tighter.
The price is that a statement which names each of thousands of inodes names only some.

## The wait after a long outage

This needed no hostile peer. The 5 s that a call waits for missing servers counted from the start of the outage, so later calls failed at once.
When frozen servers woke, calls still failed until the client had reconnected. The 5 s now count from the call, which is what
[the promise](../../../docs/guarantees.md) always said.

Failing at once had a use. With two servers down, each refused change now takes 5 s where it took 10 ms, and the kernel holds the directory's lock on that mount
meanwhile. We weighed failing as soon as one new attempt to connect has failed. That is quick only if the connection is refused, and a machine without power refuses nothing.
It would also fail a write in the moment between the return of the fourth server and the fifth.

## One bucket with any number of inodes

An inode's anti-entropy bucket is a public hash of its id. A server listed a bucket whole, under its mutex, and refused if the list might not fit in a
message. So 350,000 inodes in one bucket stopped every pass, `fsck` and salvage.

| Option | Verdict |
|---|---|
| Hash with a key | Six stores would need one secret that no client has, for the life of the volume. Not built |
| A quota for each bucket | A writer could then make other clients' creates fail. Not built |
| Pages | **Built.** A page ends after 2,000 rows, or fewer if they are large. The asker cuts all servers' pages at the earliest end, or what one had yet to list would look missing |

One cursor replaced the four callers' own ways of taking buckets in pieces. A listing also checks that no row has gone missing, by adding up the bucket's digest.
Checking only the buckets that fit in a page would have dropped that check on every large store. So the store keeps the sum so far, and corrects it when an inode that it has passed changes.

## What is left

- A crowded bucket is listed in full whenever one of its inodes differs. That takes a pass longer, and holds up no client.
- Some lists are searched in full, whatever their keys, and only a quota bounds them: a server's sessions, a lock's waiters, an inode's intents, and the
  requests and fetches that a home has under way for one inode.
- A name can lead into a set that does not exist, and the mount then keeps trying to reach that set. With all 255 such sets, an idle mount used 1% of a core,
  and 300 small overwrites took 1.7 s instead of 1.1 s, in one run.
