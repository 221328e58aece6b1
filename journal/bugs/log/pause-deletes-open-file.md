# A pause deleted an open file

A pause of the servers, or a short one of the mount, deleted an open file.

**Found by** the independent review of 4a7cdd4.

**How it showed.** In the simulator, an open file without a name was deleted after all six servers had been paused for 7 s (2 seeds of 100). A file that had just been
opened was deleted under a mount that was paused for 5.25 s (10 of 10), where 6 s are promised.

**Causes.** There were three.

1. A server counted its own pause as its clients' silence, and could collect before it had read the waiting pings.
2. An `open` is reported with the next ping, and garbage collection waited a fixed 2.5 s for that. A pause or a slow uplink delays it for longer.
3. The 6 s counted from the last ping, which can be 0.7 s before the pause.

**Fix.**

1. A server that finds that it has not run for a second or more takes that time out of every client's silence.
2. A server works out from the stamps on pings when each was sent, and an inspection says how far the slowest present client lags. An orphan is collected only when every client
   has pinged 1.5 s or more after the last name went, or has lost its open references by its silence.
3. The lease of open references is 6.9 s. To stay within the 10 s for a dead machine, a locked file that keeps changing is now inspected as soon as that lease ends, instead of at its next turn.

**Cost.** One field in an inspection. A dead machine's file locks last 0.9 s longer. When any client dies, orphans wait for up to 7 s more. One that is heard but whose pings lag can
delay them by up to a minute.

**Tests.** `farm/pauses.rs`, and `an_open_file_without_a_name_outlives_a_pause_of_all_servers`, in the simulator.

**Tried against the fix.** In 96 simulated runs a mount died with a file lock, half of them in the middle of a slow write, and one server then died, restarted, paused or lost its disk to a hang. The lock was always free within 10 s.
