# Cases that fail in the simulator

Open. **Found by** the simulator's tests, which models wrote. They began to fail when the checker tied its excuses to each fault's time, and other fixes changed what each seed draws.
None has been shown on real processes, and we do not know which of them older code has too. Each case now has a test that is expected to fail, and its batch passes over just that case.

| Issue | Case | How it shows |
|---|---|---|
| `deleted-answer` | Seed 79 | Another client's recovery adopts a write. The simulator prunes the file's kept answers just before the retry, which gets `EIO` with five servers up. A leader would have kept that answer: [a patch](../../unfinished/prune-as-a-leader-does.patch.gz) has the simulator do so, and changes what many seeds draw |
| `mend-misplaces-a-moved-file` | Case 5 of `restore_amid_moves` | The file has one name, in `/lost+found`. A mend makes a name again only if it knows that the directory's set has gone back. We suspect that it learnt that too late |
| `four-cannot-read` | Case 73 of `four_read_after_a_power_cut` | Servers 0 to 3 are back, and the read fails after 24 s. A trace shows that the entry went to servers 0, 1, 4 and 5, and not to the first by number. So the four do not agree, and the test needs replacing |
| `names-stall-after-faults` | Seed 718, and upgrades 35 and 55 | In 718, one client's renames take about 1.05 s each. In 35, a lookup sends nothing for 1.05 s after it has asked for a lock. Both wait for the intent of a client that died 4 to 5 s before, and 55 waits for a rejected old client's lock. The promise gives a lost holder 10 s, so the checker may be too strict |

## A wrong answer that was none

Seed 79 first failed as "not linearizable", and we took it for a wrong read. The checker had dropped the failed write from the history before it complained of it, and so could not explain the bytes that others had read.
A call that is served badly now stays in the history. The seed still fails, for its true reason.
