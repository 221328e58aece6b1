# A set that has gone back is down until it is mended

Status: current.

How servers find out that their set was restored and another was not. [The design](../../docs/design/admission.md) has the rules.

## The problem

After one set went back to a backup, a moved file had its old name again, and [removing that name deleted it](../bugs/restores/restored-name-deletes-a-file.md).
Mounts guarded against that with tallies, which they advanced after a move and compared before a removal. The guard had five holes. A move in the last second
before a crash left no tally. A slow or silent set was taken to agree. A salvage moved no tally. Any writer could forge one, to hide a restore or to stop all removals.
And somebody had to run `fsck --repair`.

## The options

| Option | Why not |
|---|---|
| Guards in the inode alone | The file goes back together with its old name. The evidence is on the other set |
| Mend after every cold start | A power cut would cost a walk of the whole volume |
| Servers only ask each other for their positions | Misses the last second. The model finds that in four steps (`NoHearsay`) |
| A flag for "a move has crossed since the last exchange" | Every power cut under load sets it |
| Positions in the log entries, and nothing else | One false mark stops a running set, and stays the highest for ever |
| Positions signed by their servers | A signature on every acknowledgement, and a check on every entry. With a keyed hash instead, the set that stores the mark cannot check it, so a false one hides the true ones |
| **Positions in the entries as hearsay, replaced each second by the set's own word** | Chosen |

Only the first and the last were built. The rest were refused by argument or by the model.

Hearsay counts only while a set is starting. So the most that a liar gains is one needless mend, if the whole set stops within a second of its lie.
It cannot hide a restore with a higher mark, because a store that lacks the true position lacks every higher one too.

## What the model found

Each of the model's six flaws breaks a promise within seven steps. Two results were not expected:

- **The mend must be announced.** A mend changes the other sets too. If the original folders then come back, they fall short of no position, and yet disagree with the mended
  sets. So a set counts timelines, and the others must have saved the new one first.
- **Four servers are too few for that.** Hearsay has no timeline of its own, since a writer could forge it, and a store files it under the last that it knows. The first
  model had three witnesses and quorums of two, and failed in twelve steps: the only witness that had the entry and was asked had missed the timeline. Three quorums must
  meet, which five, five and three of six do.

## Wrong guesses

- We first let a running set heed hearsay if its connection to the witness had broken since, to catch reverts with memory. Then a liar and one restart in the other set would stop it.
- Counts of batches alone are not enough. A restored set that cannot reach the others serves file data, and soon passes the mark. So a position names its run.
- A mark that is older than two replaced disks looks like a restore of those two. So a word says how often its store had been rebuilt.
- One witness was first enough to accuse a set, and one peer to lead it into a timeline. Then one stolen server's credential could stop every set. Both now take two.
- "No move escapes" was wrong at first. A mount that was paused between two votes, through the whole restore, sent its deciding vote after the admission. The file had two names in
  three of eight simulated runs. Heeding hearsay for longer would have handed liars a way to stop the set. So the mount checks: a late deciding vote first reads from the other sets, and
  its receipts there show the loss. Failing every vote that follows a pause would have been simpler, but gives an error for a move that had already committed.
- Deleting the tallies lost data at first. Sets that had been restored to different times under format 9 had no marks, were admitted after the upgrade, and `rm -r` of an old name deleted a live
  directory. We first had starting servers compare the old tallies, to keep the upgrade quick. Backups that were taken a moment apart had equal tallies, and still lost three files.
  So a volume of several sets is mended once at its first start in format 10, at the price of a walk of all its names.
- The plan had an unsure set refuse every change of names. A create or a link destroys nothing, and the mend must cope with such names anyway. Only removals and moves wait.

## The salvage

The command used to lead the servers through three steps, and then recalled locks and raised the count of inode numbers. If it was [interrupted](../bugs/restores/interrupted-take-back.md),
nobody did the rest. Now the plan and the step are in each superblock, and greetings keep the six in step. A new first step only stores the plan, so a command that reaches
some of the servers changes nothing. A restart used to call the salvage off, since the folder might be another. A folder that has the plan is the same one, so the salvage goes on.

## What it costs

- No message and no sync for a move. Its deciding vote and its resolves grow by six positions for each other set.
- Each server has a session with every server of the other sets, and asks each one question a second. Beyond eight sets it asks less often, but the sessions still grow with the square of the servers.
- Every salvage now stops its set for a mend, even one that rejects nothing. A mend needs five servers of every set.
- After a cold start, a set removes no name while another set has fewer than three intact servers that their peers have vouched for, which takes four.
