# A change that failed and landed stayed unseen on its own machine

**Found by** a model that checked its record of clients' calls against the promises, on real mounts.

**How it showed.** A mount did not hear a file's home and one more server for 6 s. Its append gave `EIO`, and landed. From then on `sendfile` and
`io_uring` stopped at the old end there, and a load got `SIGBUS`. After a truncation, the old bytes stayed mapped.

**Cause.** An author gets no notice of its change, and here it got no answer either. Four servers still vouched for it, so it saw no gap.

**Fix.** Every change whose outcome is unknown puts the inode's reference out of touch. That shuts the fence, drops the pages and brings a review.
A call fails only once no home can start it, so the review finds the outcome.

**Test.** `a_change_that_fails_and_lands_is_seen_on_its_own_machine`, which was seen to fail without the fix.

**Cost.** The file's pages must be read again after such an error.
