# Machines that rewrote one file queued for over a second

**Found by** twenty mounts that each kept opening one file with `O_TRUNC` and writing it. On overloaded cores an `open` took up to 2 s.

**Cause.** Each truncation took a turn of its own: three commits, five rounds to every mount, and then a wait for its machine's write. So the wait grew with the square of the mounts.

**Fix.** A truncation to zero is complete at any moment of its call at which the file is empty. So all that have waited 0.5 s are done as soon as one rival has emptied the file.
Each then sends its truncation with `Pass::Shared`, which makes the checks and moves the times, and changes no size. The wait is now 0.5 s and one turn, however many machines there are.

| Other cure | Why not |
|---|---|
| Share at once | The machines would then all write to a file that each takes for empty. That puts a hidden caller's write in doubt, which the 0.5 s are there to make rare |
| Let them send plain truncations during the cutting phase | That phase lasts two round trips. A slow mount would miss it, and queue again |

**What we got wrong.** A waiting rival counts as its machine's hold, and the next turn can begin before its answer arrives. We first sent such a rival to the back of the queue, where three
of forty simulated machines waited another 0.5 s. It now keeps its share, and waits only until that turn has committed.

**Tests.** `eighty_machines_that_rewrite_one_file_each_empty_it_within_a_second`, and the like with twenty real mounts.
