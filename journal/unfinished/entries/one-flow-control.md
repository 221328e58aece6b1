# Can the gate do without the window?

A mount limits its calls at a home twice: each takes a place at the gate, and then a credit of the window if it is forwarded.
Both follow the same pongs, and each has its own line of inodes. We guessed that the window was left over from before the gate.

A patch deletes it, with about 170 lines. On the simulator's jam of 240 machines, 1,920 routines then failed with two servers silent, where none fails with the window.
In two smaller jams, healthy holders lost 9 and 15 grants in place of 3 and 5.

That build also had the patch for leaping delays, and we did not run the two apart. But the likely cause is this: calls that have passed one home's gate
are sent to the next all at once when the first falls silent. Only the window holds those back. **So one flow control must take a place anew at each try,** and not once for a call. That was not built.

The two credits of bytes were left alone. That for fetches bounds a server's memory, and the server enforces it. That for writes follows the client's own link, and not any server.
