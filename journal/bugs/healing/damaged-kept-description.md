# One flipped bit in the kept description stranded a server

**Found by** a model that tested the operator's tools, at e036ebb7.

**How it showed.** A revoked id was damaged in `sixfold-volume.toml`. After a restart the server never healed.

**Cause.** The server believed its copy without checking the signature. Its peers break off with one that has revocations which nobody has signed.

**Fix.** A copy with a false signature counts as lost, and the peers supply it again before the server serves.

**Test.** `a_server_whose_kept_description_is_damaged_takes_its_peers`.
