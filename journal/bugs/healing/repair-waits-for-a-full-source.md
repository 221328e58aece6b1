# A repair that writes needed waited for a full disk

**Found by** two tests in `unsound_fifth`, once [resolves waited longer](../../decisions/short-cuts-for-names.md) and one was sent just after a disk had filled.

**How it showed.** One link between servers was broken, and a third server's disk was full. Changes of one directory failed after 23 s, with "too few servers agree". Nothing was lost.

**Cause.** The next leader's recovery entry reached four servers. The fifth had to be the one behind the broken link, which was behind. It reached four peers, so it turned down the leader's relay.
But one of those was the full server, which had logged a promise that it could not sync, and so answered nothing about that inode. Its probes were quick, so it was no laggard either.

**Fix.** A peer that the leader's latest offer leaves out does not count among the four in reach.

**Cost.** With one peer down and another behind, a repair that writes wait for goes through the leader, even where the peers could have supplied it.
A relay never discards a copy, so a forked one may then wait until the offers stop. We have not staged that.

**Tests.** `a_home_that_misses_a_server_passes_writes_on_while_a_disk_is_full`, and `…_overfull`. They meet this by their timing, in 2 cases of 24. No test stages it.
