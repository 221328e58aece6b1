# A lost reader held a lock up for as long as the live readers' leases lasted

**Found by** a run on real processes. Who made it was not recorded.

**How it showed.** With one reader cut off, a large write took 1.08 s on real processes. It had waited 0.5 s behind another write of its own mount, and by then the lost reader's leases were over. Yet the home kept the lock for 0.55 s more.

**Cause.** A home that gives up a lock first recalls its read leases. It waited until all had been answered, or until the last of them had run out. That time included the recalls that had been answered, and a live reader's lease always has
0.3 to 0.6 s left. So one missing answer cost a whole lease, however old the loss, and a call that needed two locks in turn paid twice.

**Fix.** The release waits only for the unanswered recalls, each until its own end. It costs nothing.

**Test.** `farm::recalls::a_lost_reader_holds_a_lock_up_only_until_its_own_leases_end`.
