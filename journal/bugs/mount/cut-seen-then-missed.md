# A truncation that was under way could be seen on one machine, and then missed on another

**Found by** `so_is_every_history_of_mapped_stores_copies_and_asynchronous_calls`, in one whole check of four, on overloaded cores.

**How it showed.** While an `ftruncate` to nothing was under way, a `sendfile` on one machine found the file empty. A later one on another machine sent the old byte from a cached page.
An independent check then built three loads, which showed it in 19 to 52% of their truncations.

## The causes

- The author's kernel keeps its pages and its size until its caller wakes, and a `stat` anywhere sees the commit before that. Pages with stores cannot be dropped then (`fuse_set_nowrite`), so no sweep can cure this.
- The notice reaches each kernel at its own moment. One already has size 0, and so answers `sendfile` without a request, while another still has its pages.

## The fix

The turnstile is shut while a file that has had a page-in is in a turn's holding phase, or is being shortened here. A read of that file then waits until the truncation here has set the size, and
for one `stat`, which is ordered behind any notice that is out. Plain reads pass at once. A truncation that takes no turn although others have the file open has the exclusive lease, so they have no page.

`no_kernel_sends_bytes_that_another_has_found_cut_off` fails without it. The three loads then missed none of 1,796 truncations.

## What it costs

Meanwhile all reads on that mount take the turnstile's detour, of about 0.15 ms. That lasts for the turn, also one behind a long write. A mount with no page-in of the file pays nothing.
From files that were cut 30 to 55 times a second, senders made 14 to 43% fewer calls. The rates of truncations and appends stayed within the noise.

## What failed

- **An `open` in a turn asked the leader again.** That made it five times rarer for programs that open the file for each call, 7 rounds of 1,260 against 39 of 1,288, and did nothing for a file that stays open. It has gone.
- **The exclusive lease for every truncation** was not built: a truncator that died would stop appends for 7 s.
- **To withhold page-ins during a turn** was not built either: faults would wait for another machine's long write.

## An abandoned turn

A turn whose truncation has died or failed would keep the turnstile shut. A mount that can write now ends such a turn also if it has no hold, as after an outage: `the_turnstile_opens_again_after_an_abandoned_turn`.

One with a read-only credential cannot, which is `dead-truncator-slows-readers`. It must not open the turnstile by a timer, since the truncation may only be paused. To let it end turns would let it starve every truncation.
The cure would be a request that has the home end a turn after some seconds. That was not built.
