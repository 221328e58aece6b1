# What a `stat` shows while a change across sets is in doubt

Status: current.

**The problem.** If an intent's decider could not be read, `stat`
[showed the times as moved](../bugs/names/stat-in-doubt.md), and they went back if the call had been aborted.

| Option | Cost |
|---|---|
| Wait, and then fail | With `default_permissions` every path walk sends the same request, so one set's outage could fail the top directory |
| Guess that it committed | Times that are taken back |
| Show the old times, and return from the call only once they are new (chosen) | One more sync in series for a call across sets |

**Showing old times only when the decider is out of reach is not enough.** The model (`names/doubt.rs`) has two ways
in which new times could be seen first, and then taken back.

- A `stat` with four servers reads the decider's verdict, and cannot store it. The next may not reach the decider.
  So a `stat` shows a verdict from another set only by resolving the intent.
- A deferred resolve is seen before it commits, and is lost with its leader. So these resolves are never deferred.

**What stays, and why.** Let the decider commit, and let the other set become unwritable before the resolve. The call
gives `EIO`. A listing can show the new name, while `stat` shows the directory's old times and count. If the decider
is out of reach, the inode stores the same as after an abort, so an answer that never fails and is never taken back
must be the old one. Each inode's attributes are still linearizable, since the call has not succeeded.

**Within one set nothing is guessed,** since those calls return before their resolves. If the decider is ruined, a
file's `stat` fails. A directory shows its old times instead, or one ruined inode would take a whole tree with it.
That is beyond the fault budget.

**Seed 9610869** took over 60 s for one `stat`. The decider was ruined, the error was swallowed after 20 s, and each
round asked again. A `stat` now asks a failing decider once. The seed passes, but any change of timing gives a
seed another history. So a staged test covers a decider whose vote cannot be decoded. We failed to stage one that no
recovery can settle: the servers repaired each of the five kinds of damage that we planted.
