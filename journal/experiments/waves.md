# A home's requests in waves

A home that has long been sending more often than twice in a round trip keeps to that pace, so that all its inodes share each packet. [The patch](waves.patch) has the code and its test.

Requests about inodes wait in the session's outbox. Replies to clients never wait, and a ping or a query takes the wave along. The gap is half the quickest peer's last round trip, and at most 2 ms.
Sixteen waves may leave ahead of the pace, so an idle home holds nothing back. To everybody else a held request is only slow to arrive, so no rule of the protocol changes.

In the simulator, 3,000 appends at 5,000 a second left in 536 waves, and took 8.6 ms where an idle home took 8.3.
[On real processes](../decisions/crew.md#what-it-gains), at 18,000 operations a second, waves saved 1 to 5% of the servers' time, and took the hot write's p50 from 19-24 ms to 18-20.
At 6,000 a second they made no clear difference. We had expected more. A busy crew already sends in batches, and half of a server's packets go to clients, which no wave can join.

**They are not in the product,** where [the whole server keeps to such a pace](../decisions/gathering.md) instead. They shift the timing of every simulated test with a busy home, and the whole suite has not run with them. They should gain more where a packet is dearer, as behind a tunnel in user space, and that is not measured.
