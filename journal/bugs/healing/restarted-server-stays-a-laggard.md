# A restarted server was still passed over when it was back

**Found by** `restarting_every_server_in_turn_causes_no_stampede`, when a change elsewhere moved its random choices.

**Symptom.** In a rolling restart by power cuts, two mounts took 69 requests to a third home, although the second was back and voting. That recalled leases.

**Cause.** A server that loses its power is reported as the laggard, and only an answer from its new run ended that. The probes went into the dead connection until that was
given up, after 3 s of silence. So the report could end just as the server began to vote, and clients pass a former laggard over for a further 0.4 s.

**Fix.** The restarted server greets its peers at once, on its own connections. That now ends the report, and silence on the old session no longer counts.
