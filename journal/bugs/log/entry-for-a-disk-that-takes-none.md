# Writes waited 3 s for a disk that was known to take nothing

**Found by** a model's independent attempt to break the code, with real processes. The simulator showed the cause.

**How it showed.** One server reached no peer, and another's disk was full. Calls took 3 to 9 s.

**Cause.** The server that was cut off had missed the homes' entries. The full one was in sync, so a mount that took the lock had five members, and sent its entry. Only when that had timed out did it have the other server catch up.

**Fix.** A server that is [exhausted](../room/spent-reserve.md), or whose disk has hung for 5 s, is no member while the other five can take entries. An entry that already waits for it is given up after 50 ms.

**Cost.** None in a healthy set. Such a server learns of entries only once they are committed.

**What stayed**, until [a later fix](hung-fifth.md). A disk looked merely slow for the first 5 s of a hang. And a relayed repair began only after 0.3 s, and took several lock terms if mounts competed for the file: we saw waits of up to 1.6 s.

**Tests.** Those of `farm::unsound_fifth` that end in `reaches_no_peer`. Two more, which end in `reaches_no_peer_stalls_nothing`, are expected to fail.
