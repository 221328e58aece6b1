# A call on a contended name waited for up to 2.5 s

Calls that lost a race for a popular name kept losing to younger ones.

**Found by** the independent review of 4a7cdd4, among the limits that our own documents admitted.

**How it showed.** In the simulator, with no fault, twenty mounts exchanged one name while twenty replaced it. The slowest call took up to 1.65 s in the default mode, and 2.3 s if either half locked for itself, or all for each operation.

**The causes.**

1. A rank counted failed attempts, up to eight, and then a random number decided. In a crowd every call soon had eight, so one with a low number lost to newcomers seventy times in a row.
2. Each exchange, and each [hold](../../decisions/holding-names.md), dropped the whole queue of replaces.
3. The end of a hold woke all who had lost to it, and all but one lost again.
4. Where mounts lock for themselves, each of a call's steps waited for the directory's lock, or the victim's, to go round all forty.

**The fix.** The calls that want one name are served oldest first.

1. A rank is the call's age, on the clock that orders the queues for locks. It is the first set's clock for everybody, since a rename may span sets.
2. A place in the queue refuses younger calls that would pass it, and is not dropped for a hold.
3. A call that is refused waits for the one just before it. Creates and links can hold their name too.
4. A mount that finds a crowd at a directory's lock uses the home, [whatever its mode](../../../docs/design/homes.md#when-a-client-takes-the-lock). It takes no lock just for a victim's vote.

The slowest call in those loads now takes under 0.5 s, which is one turn for each of the forty.

**What is left.** Exchanges still commit one at a time, so the wait grows with the number of machines that want the name, and with the time of a sync.

**The cost.** `--locking eager` and `per-op` no longer show what passing a busy directory's lock round would cost. Files are as before. An exchange may now wait a second for the place of a machine that has died. No format changes.

**The tests.** `farm::contended_names` has the four loads. `farm::mixes` draws others at random, from twenty-three routines and three locking modes, on one set or two. The model has the new rule 12.

**Tried against it.** While the first set was down, a mount that had never used the second read another clock than the rest, and so could lose or win every race. It now connects to each set that it comes to
(`mounts_read_one_ticket_clock_while_the_first_set_is_down`). The model's flaw of refusing a queued transaction before its turn was removed with this fix: none of 42,875 scenarios of three calls breaks with it any more.
