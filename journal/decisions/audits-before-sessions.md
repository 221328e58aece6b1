# A mount's session waits for an audit

Status: current.

How a set that was reverted with its memory is kept from showing names that it has lost the move of.
[The design](../../docs/design/admission.md#audits) has the rules. They extend [the audits](audits.md).

## The problem

An audit ran once a second, and its mend ran while the set served. So after a revert a moved file showed both its names, and a write through the old one changed it.
That was the known issue `unnoticed-restore`. It had been called impossible to fix, until [a second reader](limits.md) saw that every mount needs a new session after a revert.
It had four causes, each of which now has a test in `farm/audits.rs` or `farm/restores.rs`.

| Cause | Fix |
|---|---|
| The set served before it had asked, and while it was mended | A session waits for an audit, and a loss keeps mounts out |
| A move that somebody else finished for a dead mount left no debt. A revert of its decider left the file with no name | That client asks the decider once more, for a receipt |
| Resolves had no receipts. A revert to the middle of a move was found only after the old name was back | A far directory's resolve has one, and the vote that replaces the record leaves it as a debt |
| A deciding vote that was sent to an unsure set could arrive after both sets were admitted | It says that it was sent early, and is refused |

## When to ask

| Option | Outcome |
|---|---|
| Before each lookup | A round trip to every set for each call |
| When a server has lost all its connections | It learns of that too late, or by asking |
| **At each hello** | Chosen. Hellos are counted, and a question serves all that came before it, so a crowd shares its audits. Each witness has one question at a time |

A witness that is silent is waited for 0.3 s, or sixteen times as long as its quickest answer took. We first chose 0.5 s, which failed a test of calls beside a paused set. A question that fails proves nothing, because a revert has just broken every connection.
Nor does silence on an old connection, which may be dead and show nothing of that for 3 s. So a server calls afresh halfway through. An audit that has begun is waited for, however long it takes.

## When to stop

To stop for every lost debt would let a writer stop a set at will. Worse, a dropped intent leaves a debt that nobody can pay, and that can follow a plain outage.
But a revert breaks every connection. So only a loss that the first audit on a connection finds keeps mounts out. Any other is mended while the set serves, as before,
and `false_debts_stop_no_call_and_keep_no_file` passes unchanged. An audit used to wait for that mend. It now ends at once, or no session could open meanwhile.
Servers used to learn of a finished mend only at their turn to run one, up to 2.5 s later. A task now asks ten times a second while mounts are kept out.

## The early vote

We had [turned down](stopping-in-doubt.md) holding such a vote back, since one that is in doubt must still get its answer. So it is sent, and the reply cache answers it if it has run.
Otherwise it fails as it would have on time, and its client confirms the other votes and tries again. A client now also takes a set for unsure unless four servers say otherwise, since the other three could clear a restored set.

## A vote that comes after the audit

We first called this a limit. A second reader objected that its argument was only a cost, and a test then showed both names in 8 cases of 8. It takes a revert, and a new session, within the 4.25 s for which a deciding vote is good.

| Option | Outcome |
|---|---|
| The mover confirms its voters if its sessions have changed | The vote has left before the revert |
| Every session waits 4.4 s after its server's links have broken | A pause of 3 s would then fail calls |
| The decider's set refuses such votes for 4.4 s after the other's links have broken | It needs no clock. But its leaders and its acceptors must both be told, and every cut between sets would stall moves. Not built |
| **Sessions wait only if a new link shows that the server's clock has missed some time** | Chosen. Each witness already sends its own clock, or after a restart its age |

The cost falls on a virtual machine that was paused with its clock stopped, for long enough to lose its links: its new sessions open 4.4 s later.
A revert that sets the monotonic clock forward is not noticed in this way, and nor is one that loses under 3% of the time between two questions. The third option would close those. The model does not have this rule.

## A wrong guess

A test of inode numbers began to fail now and then. We blamed those late servers, and it passed once by luck. In truth a new mount's sessions now open at different times.
Four served its lookup, so it took its directory's set for read-only, and put the new file on another. Placement now counts the sessions that are about to open.

## What it costs

These are counted from the code, and not measured.

- A new session takes one more round trip between the sets, and 0.3 s while another set has fewer than four servers. A volume of one set pays nothing.
- The first audit on a connection reads all of the set's debts, which are never deleted. After a cut, sessions wait for that, so a volume with very many past mounts reconnects more slowly.
- A server that restarts or reconnects while a harmless debt is being mended keeps mounts out until that is over. A writer that lies can bring that about.
- A far directory's resolve stores a reply. It needs no further message or sync.

## What is left

The limit [`revert-in-an-outage`](../bugs/restores/what-a-restore-forgets.md#a-revert-with-memory).

Three steps still have no receipt, and rest on marks: a record that is concluded when replies are pruned, a `stat` that finishes a move while the decider's set takes no writes, and a question to a decider that has been deleted.
A session also waits 0.3 s if two witnesses' marks show its server short, so that the set can stop first. Marks miss a revert only if new writes have made up for it.

The model of audits has the mount and three more flaws. That of admission has no clock, and is unchanged.
