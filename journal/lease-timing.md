# What homes and leases cost, in requests and in time

Somebody who had not written [homes](homes.md) or [read leases](read-leases.md) turned each claim about them into a test. All times here are simulated.

## Overload

The [old test of overload](overload.md) failed as soon as there were homes. It has 60 clients with 960 programs, on servers that take 1 ms over each message. Of the 240 programs
that create a file, write it and move it, 104 had not done so once after 120 s.

A file has its directory's home, so one server led the log of every new file. That is about a hundred messages for each, which the clients used to share among them. Its pongs took 0.9 s and
the others' 0.1 s. Requests were late there, intents outlasted their grace period, and a third of the creates were aborted and began again.

| In 120 s | Seeds | Files published | Appends | Seeds on which a program starved |
|---|---|---|---|---|
| Before homes | 1 | 1,504 | 9,281 | 0 |
| With homes | 3 | 10-162 | 9,900-12,900 | 3 |
| A call is held back only by the queue at its own home | 3 | 79-315 | 16,600-17,600 | 3 |
| The creator locks a new inode while the set is overloaded | 3 | 118-377 | 10,800-13,000 | 3 |
| The creator always locks a new inode | 8 | 507-1,010 | 12,600-14,200 | 1 |
| **That, and a call is held back only by its own home** | 8 | 959-1,435 | 14,200-17,000 | 0 |

We first blamed the grace period of intents, which follows the fifth quickest server and so overlooks a swamped home. Letting it follow the slowest changed nothing beyond the noise, and nor did
letting a late commit skip its pause. Both went.
