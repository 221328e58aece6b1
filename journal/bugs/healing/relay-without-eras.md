# A snapshot stopped the writes that need a relay

A server that reaches none of its peers is repaired through a mount, so that a set with another server down can still be written. Nobody had tried that on a volume with snapshots.
The first test failed in the half of its cases where the server had also missed the cuts: it hears of an era only from its peers and from whoever takes the snapshot, and accepts no entry of a later one. The write got `EIO`.

The relay already brings the signed state of four peers, and with it the era of their last entry. The server now takes note of that, as it would of a peer's word.

The first write still takes 3.8 s where it otherwise takes 0.5. Only its recovery entry shows the newest era, and that comes after the stall of 3 s. To spare that, a relay would have to carry the list of eras. Writes in later eras pay it again.
