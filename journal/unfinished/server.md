# What a server costs, and growth

A busy server [lets work gather](../decisions/gathering.md), which saved a fifth of its processor time on one machine. [The count](../experiments/what-a-server-sends.md) says where the rest goes.
[A mount's packets](../experiments/a-mounts-packets.md) have fallen by about a third, but an operation still costs the servers 330 to 400 µs, where the aim is 160.
Every mount still connects to every server, and pings each three times in 2 s even while it is idle.

## Patches

| Patch | State |
|---|---|
| [Dozing mounts](dozing.md) | Exact, but saves only half of the pings, and costs a round trip |
| [A small fetch asks all six](erratic-server.patch) when a server has lately been late | With one server 8 ms late, a simulated cold read took about 2 ms if the home had the lock. **Its test is red:** with a fresh lock one case takes 7.2 ms against 2.4. Earlier such cases were the late server holding the lock. This one is not traced |

## Next steps

1. Trace the 7 to 12 ms by which a hot read exceeds a bare echo on separate machines. Then run a pace of 0.25 ms against 1 ms there, several times in turn.
2. Gathering can add 2 ms to a probe, and a queue of 1 ms counts as standing. See whether a busy set is now called overloaded too early.
3. Give the simulator's servers the [bound on a home's turn](../bugs/overload/long-turns-and-late-welcomes.md) that real ones have.
4. Connect only to the sets that are used, and without a thread for each call. [A crowd of hellos](../bugs/overload/crowd-of-hellos.md) fails no call in the simulator, but mounts times servers is what limits growth.
5. `past-mounts-rows` stands. It needs [a horizon for receipts](../bugs/security/reader-fills-servers.md), since other mounts and sets hold a store to those that it has named.
