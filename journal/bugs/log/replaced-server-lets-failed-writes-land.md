# After a server was replaced, a guest's failed write landed late

**Found by** a model that tested the core on real processes at e036ebb7, and gave each server its own uptime with a time namespace.

**How it showed.** One server was replaced by a machine with a longer uptime. Later a mount in a virtual machine was killed during a cut from a home.
Its append failed, another machine found it absent, and then it landed. 3 of 3 runs, and none with a shorter uptime.

**Cause.** The mount took the new clock's lead for a stop of its own, and put its time forward by 14 s. Its reckoning of the other five clocks
went forward too. A pong only ever raises that, so each forwarded call's deadline was too late for about seven minutes.

**Fix.** A stop counts only when a second server shows one. A later pong that shows none makes the first server's clock a new one. No stop moves the
reckoning of the servers' clocks any more, in case two move at once.

Keying each clock by its server's run looked simpler. But pongs come before the run is known, and a pause during which all servers restart would go uncounted.
A lock needs four servers, and a ping goes ahead of each request for one, so the second witness always comes in time. A forwarded call
needs only one, which our first version forgot: `no_change_lands_under_the_next_holder_after_the_holders_clocks_stood_still` caught that.
So a clock that alone shows a stop gives no deadline.

**The same mistake elsewhere.** A clock that was first heard after a stop vouched, from its second pong on, that there had been none. It now vouches only
once an older witness has covered its first pong. That was found by reading, and has no test of its own.

**Cost.** The first call after a pause waits for a second server. If every known clock is gone at once, calls wait until 7 s after the last check.

**Test.** `a_guests_last_write_keeps_its_deadline_after_a_server_has_moved_to_another_machine`.
