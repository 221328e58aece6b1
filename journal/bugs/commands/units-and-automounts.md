# A stray signal ended a service for good, and an automount would hang

**Found by** a model that read the packages' units and the mount program, at e036ebb7. Neither was seen under a real systemd or autofs.

| What | Cause | Fix | Test |
|---|---|---|---|
| After a `SIGTERM` from a program like earlyoom, or a `SIGHUP`, a server or a mount stays down | `Restart=on-failure` takes those for a clean end | The server has `Restart=always`. A mount that stays in place tidies up and then dies of its signal, which its unit lists in `RestartForceExitStatus` | `the_service_ends_in_a_way_that_restarts_it_whoever_sends_the_signal` |
| `x-systemd.automount` waits for itself | While a mount is pending, autofs stops every process group but its daemon's at the folder. The mount program called `setsid` before `sixfold mount` looked there | `sixfold mount` calls it, once the mount works | `a_mount_stays_in_its_callers_process_group_until_it_works` |

`Restart=always` would have been simpler for the mount too. But `umount` would then bring the volume back, also in the guides' steps that need it gone.

**The same mistake elsewhere.** The fd keeper has a process group of its own from the start. It gets an open descriptor, and walks no path.

**Cost.** Ctrl-C now ends a `mount` that waits for its servers, and leaves the folder shut. The wait used to go on unseen.

**Not shown.** The test machine's kernel has no autofs, so the second test checks only the process group.
