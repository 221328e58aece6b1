# A set was mended and admitted before its salvage had run

**Found by** `files_show_again_after_a_salvage_is_taken_back_at_the_second_try`, once, in CI under load. The cause comes from that run's logs and the code.

**How it shows.** The operator takes back a salvage. `heal` returns, and the set serves mounts, while the files are still in quarantine and show as deleted.
The salvage then goes on in a set that is not frozen, and no mend follows it.

**Cause.** A greeting shows a new timeline at once, but a salvage's step only when it is synced. Servers 3, 4 and 5 took `Prepare`. Server 0 followed them into the
timeline, and still saw all six at `Agreed`, which does not count as under way. So it began the mend, 57 ms before its own `Prepare`. That step began no further timeline, so
nothing cut the mend short. Only a server that votes mends, so the race needs a set that still has voters, as in every take-back with no change of folders.

The first guess was wrong: the mend in the log looked like that of the first salvage, overtaken by the second.

**Fix.** A server at `Agreed` does not mend once the plan's timeline has begun. Only its own step counts: if a plan has reached just some servers, the others can still mend.
`heal` also waits for every server that reports a salvage under way.

**Also seen.** The four servers with copies in quarantine stayed at `Prepare` for over 3 s. That step finds the copies in the index, so it waits for a checkpoint if they are fresh.

**Test.** `a_server_that_follows_its_peers_into_the_timeline_of_a_salvage_mends_only_after_that`.
