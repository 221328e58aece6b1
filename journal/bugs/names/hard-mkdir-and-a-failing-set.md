# A failing set failed a `mkdir` on a hard mount, or held it up needlessly

**Found by** a model's reading of [far births](mkdir-picks-a-failing-set.md). A model then staged it in the simulator.

**How it showed.** A new directory was meant for a set that fell silent during the call, and its parent's set could not take it.

| The parent's set | What the `mkdir` did |
|---|---|
| Went down too, or was full | It gave `EIO` after 5 s, in spite of its hard wait |
| Was short of room, beside a third set that had plenty | It waited for the silent set, to its end if the mount had no numbers there |

**Cause.** The only way round a slow set was the parent's. And the birth runs in a task of its own, which has no hard wait.

**Fix.** A far step is given up whenever placing the inode again would choose another set. If there is none, a caller with a hard wait makes further attempts.
When no set is fit, one that only lacks servers is chosen before one that is full. Otherwise such an attempt could end in `ENOSPC`.

**Cost.** While one set is full and the other down, a create on a mount without `hard` always waits 5 s for its error. It used to get `ENOSPC` at once half of the time.

**The same mistake elsewhere.** The other tasks that a change of names spawns only resolve intents or take locks ahead, and no answer waits for them.

**Tests.** The three in `farm/hard_waits.rs` that begin with `a_mkdir`. All failed before the fix.
