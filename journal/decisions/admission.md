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
- A mark that is older than two replaced disks looks like a restore of those two. So a word says how often its store had been rebuilt. [That was not enough.](losses-in-turn.md)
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

## Marks in detail

As of 01f28ed8.

A store's **position** is its server's run and its count of synced WAL batches. Every store keeps [**marks**](../../crates/protocol/src/admission.rs) of each other set:

| Part | What it is | Where it comes from |
|---|---|---|
| timeline | How often that set has gone back. The positions are from this timeline | Any two of its servers |
| words | The position of each of its six stores | Each server, which is asked once a second, or less often beyond eight sets |
| hearsay | The highest positions that log entries have shown since | Writers |

A deciding vote or a resolve carries the positions of the other sets in its transaction, as their answers have shown them. They go into the same
log entry, so a move across sets is never durable without its mark, and costs no further message or sync.
A mount that has not sent the deciding vote within 2 s [first reads](../../crates/fs/src/transaction/far_votes.rs) from the other voters again, which fails if their set has lost the votes.

A server's word counts only if its store is intact and its set is admitted or mending. It replaces the hearsay that came before the question.
A store copies its peers' marks in its first anti-entropy pass, and whenever it has lost data.

## Finding out in detail

As of 01f28ed8.

A store **falls short** of a mark if the mark has a later timeline, or names a run that the store never had or that ended sooner. A store that has been
rebuilt since the mark does not, and marks of an earlier timeline count for nothing. Each server [tells its peers](../../crates/replica/src/peering/admission.rs) what it finds.

- If two intact stores each fall short of two servers of one set, their own set has gone back, and begins a new timeline. One alone is within the fault budget. A salvage always begins one, and so does the first start of folders from before format 10, which have no marks, if the volume has several sets.
- A server follows two peers into a new timeline. So no single server can stop a set by lying.
- A store is **clear** once three intact servers of every other set have shown marks of which it does not fall short. Three clear stores **admit** the set.
- A server that restarts is admitted at once if two of its peers are. So is the only set of a volume, and a store that has never run is clear. Sets that are not open yet are not asked.
- An admitted server goes on comparing, but by words alone. That finds a set of virtual machines that were reverted with their memory.

| The server's admission | Mounts |
|---|---|
| `admitted` | are served |
| `unsure`: another set is silent | read, write and create. A call that removes or moves a name of this set waits 5 s, and gives `EROFS` |
| `suspect`: its own store falls short | use the other five servers |
| `mending` | wait 5 s, and get `EIO`. The other sets serve them as ever |

An unsure set has the same disks and inputs as one that has lost power, so it cannot both be safe and remove names.

## The mend in detail

As of 01f28ed8.

A new timeline ends every grant and read lease in the set. From then on it serves only the clients inside servers, which freezes every name that involves it.

The mend begins once five servers of every other set have saved the new timeline. Otherwise the folders from before the restore would pass as current if they came back
after the mend. One server [runs it](../../crates/replica/src/heal/admission.rs), and another begins again if that one fails. The superblocks say that it is due until it has finished.
A server that has agreed to a salvage does not mend that salvage's timeline before it has taken the last step.
