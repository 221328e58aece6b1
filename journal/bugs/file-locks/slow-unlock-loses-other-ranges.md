# Unlocking one range in an outage gave the others away

A live program unlocked one of two ranges, and another machine was granted the other.

**Found by** a model that tested file locks and real programs under faults.

**How it showed.** The mount missed two servers for 4.5 s. On 12 of 12 files the waiter got the range that was never unlocked, and the holder's mount was cut off.
An upgrade that a cut left unknown also cut its mount off, although nobody had asked for the lock.

**Cause.** All of an owner's ranges on a file share one serial, and giving that up was the only way to free anything without five servers. The client did so 2 s into any
unlock, and after any unknown outcome. It meant to renew the rest afterwards, but a waiter was quicker. After an unknown conversion it called the locks lost outright.

**Fix.** Only an owner that keeps no byte gives its serial up.

- After an unknown outcome the client keeps both the old serial and the new one, until a later commit replaces them. A task frees the stray bytes as soon as it can.
- An unknown conversion leaves either mode, as any change that fails with `EIO` is whole or absent.
- The unlocked bytes must still come free within 10 s. So a client that reaches fewer than five servers forwards an unlock to any home that it does reach.

| Option | Verdict |
|---|---|
| Wait 6 s, and not 2, before giving up | A longer outage of two servers would still rob a live holder |
| Never give up, and do nothing else | A machine that is cut from two servers would keep the unlocked bytes for as long as the cut lasts |
| Send the freed ranges with the list of serials, for garbage collection to cut out | A new message, a new operation and a new level |
| Forward the unlock | Chosen. Homes already take such a request, also those of 0.2.0 |

**Cost.** If the homes that a client reaches cannot commit either, while the set as a whole can, the unlocked bytes stay locked until that ends.

**Tests.** `a_client_that_cannot_commit_a_partial_unlock_keeps_the_rest_unless_it_is_silent` replaces a test that demanded the loss. It keeps that test's seeds, cuts and 10 s.
So does `a_slow_unlock_frees_its_bytes_and_leaves_the_rest_to_guard_a_change_that_is_under_way`.
`a_lock_call_that_an_outage_fails_costs_its_owner_no_other_lock_and_leaves_no_new_one` is new.
