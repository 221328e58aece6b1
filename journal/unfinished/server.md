# What a server costs, and growth

A busy server [lets work gather](../decisions/gathering.md), which saved a fifth of its processor time on one machine. [The count](../experiments/what-a-server-sends.md) says where the rest goes.
The aims of 160 µs and of a third of the packets are not met, and nothing has changed for idle mounts or for thousands that start at once.

## Patches

| Patch | State |
|---|---|
| [Dozing mounts](dozing.md) | Exact, but saves only half of the pings, and costs a round trip |
| [A small fetch asks all six](erratic-server.patch) when a server has lately been late | With one server 8 ms late, a simulated cold read took about 2 ms if the home had the lock. **Its test is red:** with a fresh lock one case takes 7.2 ms against 2.4. Earlier such cases were the late server holding the lock. This one is not traced |
| [An index of sessions by client](sessions-by-client.patch) | Spares a hello a look at all sessions. Not timed, and has no test of its own |

## Next steps

1. Time gathering with its final constants, and with 40 real mounts at a low load, where it may add a millisecond. It has not been timed on a cluster.
2. Gathering can add 2 ms to a probe, and a queue of 1 ms counts as standing. See whether a busy set is now called overloaded too early.
3. **A home's pings leave only when its turn ends, and nothing bounds a turn.** When creates took their locks ahead, one simulated turn at the start of an overload lasted over 2 s, and the home lost its grants in 5 of 36 placements.
   Taking that change out hid this. Bound a turn before any change that adds requests to a burst.
4. Cut the forwarded first looks at files that never change, which are two thirds of the forwarded calls.
5. Start thousands of mounts in one second. The known issues `crowd-of-hellos` and `past-mounts-rows` stand.
