# What lies behind the publishes

## The question

At full size [the replaces of popular names collapse](first-gains-at-full-size.md), and hold every other rename of their mounts up. That hides whatever limits the peak next.
With the publishes left out, at what rate do twelve servers on separate machines fall behind, and which thread is then full? One machine cannot carry that load beside its servers.
Clients without FUSE need the fewest machines: 12 servers and 10 machines with 60 clients each.
