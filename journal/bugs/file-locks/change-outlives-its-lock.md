# A change landed after a failed unlock had cost its lock

A change that was under way landed after a failed unlock had cost the lock.

**Found by** reading [the rule for a lost lock](lost-lock-guards-nothing-else.md), and shown in the simulator.

**How it showed.** A holder reached four servers of each set. One thread unlocked a part of its lock, which failed and cost all of it. Another thread's write to a second file was waiting for a fifth server.
It went ahead when that came back, although another machine had the lock by then.

**Cause.** A change may start for as long as silence cannot have cost the lock. But a client also gives locks up by itself, and that did not end the permits that it had handed out.

**Fix.** Before it gives up locks that a program counts on, the client suspends all permits, and waits until the tries that they have allowed have ended or can no longer start. Other programs' permits are renewed at once.

**Cost.** If a change to another file is stuck at that moment, the locks are free up to 3 s later.

**Test.** The simulator's `a_change_that_is_under_way_does_not_land_after_a_failed_unlock_has_cost_the_whole_lock`.
