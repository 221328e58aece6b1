# `status` called a volume safe on old evidence

An old volume file hid a dead set, and a server that was cut off passed for in sync.

**Found by** the independent review of 4a7cdd4.

**How it showed.** With the `volume.toml` from before `add-set`, `status` and `heal` said that all was safe while every server of the added set was dead. And a server that had reached no peer
for 25 s, and lacked 20 files, was called in sync once another server was stopped. That is the very moment at which the runbook has an operator check, and at which `volume replace` does.

**The causes.** The commands took the list of servers from the file, though their connection had learnt the newer description. `status` asked for fresh anti-entropy passes only if the whole volume looked
healthy, and `volume replace` never did. A server counted as in sync once it had finished any pass since its start.

**The fix.** Every command that surveys the volume takes its servers from the newest description that its connection has seen, each time it asks. `status`, `volume replace` and `credential revoke` call a server in sync only
after a pass that began during the command. A server whose pass fails for lack of peers stops reporting itself in sync, which mends the metrics too.

**The cost.** `status` on a degraded volume has every server compare its digests, and takes up to 4 s longer if one cannot finish.

**The tests** are `a_volume_file_from_before_a_set_was_added_does_not_hide_that_set` and `a_server_that_reaches_too_few_peers_is_not_called_in_sync`, with real processes.
