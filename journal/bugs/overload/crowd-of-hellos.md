# Servers that started under a crowd counted as down

**Found by** the simulator, and [admitted](../log/admitted-waits-and-errors.md) for a long time.

**How it showed.** All six servers restarted under 600 mounts, and took 0.5 ms over each message, so that pings alone used nine tenths of their time. Every call under way failed after 5 s.

**The cause.** We had taken it that such a server looks just like a paused one. A count of the messages in each half second showed otherwise: every mount had pongs from all six, 0.6 to 0.9 s late.
But a server votes only after several rounds with its peers, and each round took two turns of a second or more. Until then it counted in no latency of its set, and its own pings, from sessions that were not open,
gave it no queue to report. So no mount saw an overload, all went on pinging at the full rate, and none had the patience that it has for a swamped server.

**The fix.** While a set lacks five servers, a standing queue at one that has yet to say welcome or to vote is an overload. Such a server then counts as swamped: it gets fewer pings, and is waited for.
With five servers up the rule is off. Otherwise each step of a rolling restart could lengthen the homes' leases just before the next step.

A hello also looked at all sessions twice, and now uses an index. We have not timed that, nor started thousands of real mounts in a second.

**Cost.** If servers can never vote and also keep a queue of over 0.25 s, calls wait their 100 s, and not 5.

**Test.** `a_restart_under_clients_whose_pings_take_most_of_the_servers_time_fails_no_call`.
