# A slow `open` of a name that others keep replacing got `ESTALE`

**Found by** the independent check of the promises, once, with four clusters on eight cores while servers restarted. The second cause was found by reading.

**How it showed.** A program opened and read a name that two other machines kept replacing by rename. It got `ESTALE`, although the name was never missing.
We have no record of which cause struck. Each can be made to strike at will.

**Causes.** There were two.

1. An `open` that comes over 0.75 s after its lookup [needs the file to have a name still](open-of-a-doomed-file.md). Otherwise it gives `ESTALE`, and the kernel repeats the call, but only once.
   Nothing made the repeat safer than the first try, so two slow tries in a row failed. A `stat` or a `readlink` could fail likewise, if both tries outlasted the file.
2. The 0.75 s grew with the latency that the mount saw, up to 9 s. Garbage collection goes by the latency that the servers see. So a far or starved mount could open a file that was being deleted, and its reads then gave `ESTALE`.

**Fix.**

- The 0.75 s no longer grow.
- A thread that has met `ESTALE` has the last four inodes that it finds kept by open references, for 30 s or until the kernel forgets them. So its repeat may be slow.
- Such a reference must follow its lookup closely too. A lookup that has taken longer is repeated under a reference to each set's counter. The servers then delete nothing that this client may have found, until it lets go.
- A late `open` takes its reference only after its check. Another `open` used to trust that reference while the check was under way.

**Cost.** Nothing for a prompt call. A slow one may be made twice, and delays the deletion of all files without a name while it lasts, by a minute at most.
The messages are unchanged, but a reference to a counter has a meaning now.

**Tests.** `a_slow_open_of_a_name_that_keeps_being_replaced_succeeds`, on real mounts. `a_far_mount_is_not_let_open_a_file_that_is_being_deleted` and `a_slow_search_opens_a_name_that_keeps_being_replaced`, in the simulator.
