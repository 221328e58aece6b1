# Clients without FUSE

Forty mounts keep 23 of 32 cores busy, so one machine could not find the servers' limits. We wanted the same programs and checks with no kernel in between.

| Option | Verdict |
|---|---|
| A second generator that calls the client's library | Its mix would drift from `peak`'s, and it would need checks of its own |
| Passing a file system to every program | It touches each of their signatures |
| **A table of file systems inside the generator, chosen by a path's start** | Chosen. Such paths begin with `/dev/null`, so a call that goes to the kernel by mistake fails |

Each client walks its paths, looks a name up before it changes it, and holds the references that a mount would. It confirms a notice at once, reads nothing after one, and takes no turn for a truncation. So it understates what hot logs cost.
It still has a thread for each program, and a connection to each server. We ran 200 such clients, and [later thousands](thousands-of-clients.md).

Its first run reported a wrong size. That was ours: it had ignored `O_TRUNC`.
