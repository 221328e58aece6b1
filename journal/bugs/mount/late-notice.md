# A late notice outranked a newer answer, and a write after `lseek` destroyed data

**Found by** a model that checked its record of clients' calls against the promises, on real mounts.

**How it showed.** A mount was cut off or paused for 1.5 s, while another emptied a file and wrote 5,000 bytes. A later `lseek(SEEK_END)` gave 0, and the next
write replaced acknowledged bytes. `sendfile` found the file empty. The simulator showed that checks of permissions went by an old mode too.

**Cause.** A node's copy preferred a notice to every read that had begun before the notice came. But the servers had given up on this one, and had sent none for the write.

**Fix.** A notice now names its log entry. If the client has seen a later entry, and the copy has refused an answer that differs, the mount reads once more.
A review always does so after such a refusal. One more read is enough, since any notice that overtakes it is newer than the first answer.

Reading showed three more ways to the same end:

- A review could not lower the size while this machine kept writing. The second read can, as far as those writes allow.
- A late notice could be overtaken between the client and the mount. It is now dropped there too.
- The client forgot which entries it had seen when its cache dropped the inode. The reference now remembers.

**Not chosen.** An entry's number in every answer would replace the local clocks altogether. Servers of level 2 send none, so both ways would have had to stay.

**Tests.** Those in `crates/fuse/src/tests/missed_changes.rs`. Each was seen to fail without the fix, except the read at the fence, which passes either way. The last two of the three ways have no test.

**Cost.** One more round trip for an `open`, `stat` or seek that a notice overtakes, on a file that several machines are changing.
