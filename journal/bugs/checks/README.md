<!-- Written by scripts/generate-docs. Edit the files in journal/, and run it. -->
# Bugs: tests and checks

## Behind a known issue or a limit

- [Bugs that were reported, and have no test yet](reported-and-not-yet-tested.md)
- [Tests that had been made to pass](weakened-tests.md)

## The others

- [The test of the bench's pause failed when the set passed the server over too soon](a-pause-that-nobody-waits-for.md)
- [A healthy home handed a busy log over for nothing](appends-miss-their-round.md)
- [A test asked too late why a set waited](asked-too-late-why-a-set-waits.md)
- [The simulator pruned as no leader does, and blamed the wrong call](bare-prune.md)
- [Bugs that the checks found](bugs-found.md)
- [`fsck --repair` could take a live file for an orphan](census-misses-a-move.md)
- [The histories' model held a program to a lock that it was never given](failed-lock-counted-as-known.md)
- [A hung test held CI for all of its 90 minutes](hung-test-outlives-its-limit.md)
- [The simulator's liar could stop its set, and nobody came to end that](liars-dispute.md)
- [The histories' model rejected two legal histories with a long pause](model-false-alarms.md)
- [A budget's own scrapes made its lone writer too slow for the lock](scrapes-slow-a-lone-writer.md)
- [The search gave up on histories that were right](search-gave-up.md)
- [No test ran what the packages ship, and the histories timed no call](shipped-settings-were-untested.md)
- [Tests that failed on a busy machine](tests-on-a-busy-machine.md)
- [The simulator's checker left some histories undecided](undecided-histories.md)
- [The simulator demanded reads of three fragments](unrepairable-loss.md)
