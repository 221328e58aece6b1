# After an outage, each abandoned intent cost a second

**Found by** the independent review of 4a7cdd4.

**How it showed.** Calls on names took up to 2.2 s, although their set had been serving again for seconds. The servers logged that they were blocked by transactions of clients that were alive.

**The cause.** A client whose attempt ended in doubt never came back to its intents. Whoever met one waited a full second from its own arrival, and again for the next.

**The fix.** The client finishes such an attempt as anybody may, once the sets that it involves can be written. It does the same if its resolves have failed. And the leader notes when it first saw each
intent while an operation was held up, so that patience runs once for all of them and for all callers. The note is not stored, and no wall clock has a say. The resolve of an abandoned intent is no longer deferred, which cost 0.2 s for each.

A first version spun: a call that met a slow attempt of its own client, which it may not abort, was refused at once again and again. It now waits for that attempt in the client.

**The cost.** A live transaction that stands for over a second is aborted by the next call that meets it, where that call would first have waited a second of its own.

**The tests.** `a_call_waits_once_for_all_the_intents_that_were_abandoned_together`. `calls_on_names_are_prompt_two_seconds_after_all_servers_have_restarted`
fails without the client's part, with a call of 1.7 s. `a_client_finishes_its_own_attempt_as_soon_as_the_outage_is_over` runs that part across two sets, but also passes without it.

**Tried against the fix.** In 24 simulated restarts of all servers under load, no call that began two seconds later took 0.2 s.
