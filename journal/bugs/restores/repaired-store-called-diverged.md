# A store that had been repaired was later called diverged

A late witness left a set read-only, with one other server down or after a restart.

**Found by** the independent review of 4a7cdd4, among the limits that our own documents admitted.

**How it showed.** Server 0 went back by a moment that only server 5 knew of, while server 5 was down. It repaired itself and took writes. When server 5 returned, it called that store diverged. With any other server down, the set
then stayed read-only. After a power cut that emptied another disk, it stayed so until a salvage.

**The cause.** A diverged store waited until all five peers had ruled out a fork, even if a pass had repaired it already. And the witnesses of that pass were kept only in memory.

**The fix.** A pass with three witnesses that are still intact now ends the loss without the other two peers. Four old folders that have compared themselves with each other do not get through: the newer server that accuses one accuses them all, so
no witness is intact. The superblock records the last pass, with the store's generation and each witness's. After a restart, that record answers an accusation only if

- the accuser's history lacks the generation of the pass, since otherwise the folder may be a later copy with a loss of its own, and
- three witnesses still have their generations, have not been rebuilt, and do not accuse the store themselves.

**The cost** is an optional field in the superblock, in format 8.

**One case must stay out:** a diverged copy that is older than the rebuilds of three peers. Take a fork, in which this server and two others served on wrong folders, which lack only the last moment. The other three are rebuilt from that side, and then this server's right folder returns, as
the last one with the newer data. All six superblocks are the same in both stories, so a rule that lets the old copy catch up would overwrite the right folder unasked. The other five serve meanwhile, and `status` says what to do.

**The tests** are `a_store_that_is_found_late_to_have_diverged_goes_on_voting_while_another_server_is_down` and its neighbours in the simulator, and `a_pass_on_record_repairs_only_an_earlier_loss_and_only_while_its_witnesses_vouch`.
