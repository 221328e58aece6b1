# The first gains, at full size

## The question

The mount, the servers and the changes of names have each been made cheaper, as far as counts on one busy machine show. That machine cannot carry 600 mounts, so it cannot say how much of the peak is now served, nor what limits it next.
Nor has the new code met a fault under such a load. The smallest cluster that answers both is the studio's shape again: 12 servers, and 30 machines with 20 mounts each.
