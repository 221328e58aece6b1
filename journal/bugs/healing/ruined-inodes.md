# Garbage collection beside ruined inodes

Garbage collection that one inode could stop, and turns in place of workers.

## The problem

A writer can [ruin an inode](../../decisions/hostile-peers.md#what-is-left), so that every write to it waits 20 s and fails. An independent test by a model did that, and left 500 intents on another inode that named the
ruined one as their primary. The set's garbage collection stopped for good: no space came back, and no dead mount's file lock was freed.

A worker resolved an inode's intents one after another, which took 500 times 20 s. Meanwhile the inode was found abandoned again every few seconds, and went to the next
worker, until all 32 had it. The search for abandoned inodes then waited for a free worker.

## Options

**One worker for each inode.** This mends the case above, and not its mirror image: 500 inodes with one such intent each. The simulator showed that one to keep a dead client's lock too.
It also leaves a lock on the inode with the intents waiting behind them.

**Give up on an inode after a while.** A call that is given up stays in the client's queue, so the tries overlap. And honest work that is always a little too slow would never finish.

**Remember which primaries are ruined.** One more table, and it knows only one of the reasons for which a step can wait.

**Turns.** Chosen. The limit of 32 is there to pace the work, and a step that only waits is no load. So an inode counts against the limit for at most 50 ms, which grows with
the grace period under overload. After that its task goes on in the background. The collector knows which steps are under way, and does not begin them again, so there is at most one task for each
intent or record that the servers hold anyway. This deleted the workers' queue and its polling.

## A relative

A server asks its peers about 512 inodes at once, and an answer ends at 16 MiB. The inodes beyond that got no views, and were skipped. They came due together again, so 15 inodes
with 1.2 MB of metadata each kept an orphan behind them for ever. The server now asks again for the rest.

## What is left

Stuck inodes are passed at 640 a second. Each comes back when its step has failed, after 20 s, so more than about 12,000 of them keep a queue. The queue is in order of time, and
other garbage waits in it for a second for each 640 stuck inodes ahead. These figures are worked out, not measured.
