# Where the peak's time goes

## The question

`peak` is now as hard as a real farm. On one machine, 40 mounts at 6,000 operations a second already keep 23 of 32 cores busy, so that machine cannot say what limits 600.
At full size, are the servers computing, on disk or waiting, and are the slowest calls those of a few machines or of all?
The smallest cluster that answers it is the studio's own shape: 12 servers, and 30 machines with 20 mounts each.
