# Calls on a mapped file take over a second on busy cores

Open. **Found by** `truncations_of_a_mapped_file_stall_no_call`, which a model wrote. It failed now and then, with the holds and without.

**Cause.** In a trace of a failed run, no request took over 0.33 s. But a store missed one turn at the lease after another: another thread's `msync` had the page under write-back, and the sweep then took it.
A `write` needs up to two more turns, since the kernel drops its page before and after the request, and waits for any page-in each time. One round of three machines took 0.1 to 0.3 s.

| Tried, with two clusters on four busy cores | The slowest call in each of two runs |
|---|---|
| Nothing | 0.74 s, 0.89 s |
| A turn of four commits, without the limit of 20 ms | 0.72 s, 0.92 s |
| A page stays for 2 ms after each write-back too | 0.82 s, 0.80 s |
| That, and a turn of six commits | 1.08 s, 0.90 s |

None helped. On busier cores, the code before the holds took 1.0 and 1.8 s, and the code with them 1.4 and 1.5 s.

**Not tried.** A write could keep the lease until it has returned, as a truncation does. That adds a barrier, and such barriers have closed circles.

**Tests.** The three that have failed so keep their limits, as tests of the known issue. Two of their loads also run with a limit of 5 s, which only a circle of waits reaches.

**A long write.** `a_long_write_gets_its_turn_beside_stores_on_other_machines` once broke its 3 s on a crowded machine. We could not repeat that: on two cores beside six spinning processes, its slowest call took 1.0 s. Two more cures made it worse, in one run each on two cores.

| | Calls in 40 s | The slowest |
|---|---|---|
| Nothing | 9,167 | 0.65 s |
| A recalled lease stays for up to 0.1 s while writes keep coming | 9,348 | 2.05 s |
| No read ahead while the lease changes hands, so that a write meets fewer locked pages | 7,108 | 1.03 s |
