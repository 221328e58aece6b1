# A writer could forge another client's receipts

**How it showed.** A set was reverted with its memory, written to and restarted in turn, while a mount slept. A second writer put a
[receipt](../../decisions/receipts.md) in the sleeper's name into a log entry of its own. The sleeper then read its file with none of its
100 appends, and no error. We had accepted this, since a writer could as well write the old bytes back. But one receipt hid the loss in all files at once.

**The cause.** Servers took any receipt from any entry, because a recovery entry carries those of the writes that it adopts.

**The fix.** A server takes a receipt or a debt only from its own client, or from a home. A mount's recovery leaves the others out. A write that was so recovered
is acknowledged only through its cached reply, and that retry now logs the receipt again. It costs the retry one sync.

Our first version let that entry count as a change, so the retry sent its notices anew. Behind a holder that took 8 s to drop its pages, the write
never returned. We also thought of servers that ask their peers about each foreign receipt. Until the answer, they could show neither it nor its lack.

**The test** is `a_writer_hides_no_revert_by_forging_the_receipts_of_another`.
