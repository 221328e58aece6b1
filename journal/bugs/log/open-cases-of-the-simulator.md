# Cases that fail in the simulator

Open. **Found by** the simulator's tests, which models wrote. They began to fail when the checker tied its excuses to each fault's time, and other fixes changed what each seed draws.
None has been shown on real processes, and we do not know which of them older code has too. Each case now has a test that is expected to fail, and its batch passes over just that case.

| Issue | Case | How it shows |
|---|---|---|
| `read-beside-a-rollback` | Seed 79 | One client writes and reads one stripe. Server 4 comes back with an older disk, and then crashes, before either call ends. No order explains the bytes that were read |
| `mend-misplaces-a-moved-file` | Case 5 of `restore_amid_moves` | The file has one name, in `/lost+found`. A mend makes a name again only if it knows that the directory's set has gone back. We suspect that it learnt that too late |
| `four-cannot-read` | Case 73 of `four_read_after_a_power_cut` | Servers 0 to 3 are back, and the read fails after 24 s. The write was sent to five. Nobody has checked that all four had synced it, so the test may be wrong |
| `names-stall-after-faults` | Seed 718, and upgrades 35 and 55 | In 718, one client's renames take about 1.05 s each. In 35, a lookup sends nothing for 1.05 s after it has asked for a lock on another set |
