# A replaced gateway carried out its old calls over newer work

**Found by** an independent check during the work on 0.4.0. After a cut of 13 s it overwrote one file, deleted a second and emptied a third.

**Cause.** A hard mount waits and then applies the call. The guide allowed a takeover with no fence.

**Fix.** Each gateway has its own credential, which the guide revokes before a takeover. Killing Ganesha was not enough after a short cut. `evict` cured the case, but it finds only a client that still has a session, so it would fail just after a long cut. A mount that is not hard would still apply what it reads from its kernel after a pause. A takeover that skips the step is as unsafe as before: nothing tells a mount that its clients have gone elsewhere.

**Test.** `a_gateway_that_has_been_shut_out_carries_out_no_old_call`.

**Cost.** A takeover takes 3 to 11 s longer, and needs the administrator's key.
