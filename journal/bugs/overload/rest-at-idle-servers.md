# A mount rested although its servers were idle

A mount paused between calls for a queue that was on its own link, or had gone.

**Found by** an independent attempt to break [the gate](overload-fails-calls.md).

**How it showed.** In the simulator. Other traffic made a mount's round trips take 0.5 to 0.75 s. It then paused for seconds between two calls to one idle server.
This was the known issue `congested-link`. We found a relative while mending it: after a real queue of a second had gone, a call waited 29 s more.

**Causes.** A round trip does not say where it was queued, so the mount blamed the servers. And a rest, once begun, ran to its end, which could be a minute away. The rest after a late answer even kept the call from the next home.

**Fix.** Each server already pings its own set. Its pongs now say how long those pings have lately been queued, counting one that is still unanswered. A queue at that server delays all of them, and no mount's link delays any.
A mount blames the servers for at most twice that time. A queue on its own link still narrows its gates, but only to four places, and nothing rests.

Each pong that shows a home idle halves the rests that are under way there. To end them all at once would bring the whole crowd back in one moment. The rest after a late answer holds only for the home that gave it.

**Cost.** One more field in a pong. A queue that only mounts' connections meet, in a server whose own pings stay quick, counts as the link's. Mounts then keep to two forwarded calls each, but do not rest.

**What remains.** A mount on such a link has two forwarded calls under way at each home, as in earlier releases. A rest can outlast its queue by about 4 s.

**Tests.** `a_mount_on_a_link_that_others_have_filled_does_not_rest` and `a_rest_ends_soon_after_the_queue_does`, in the simulator's `crowd/gates.rs`.
