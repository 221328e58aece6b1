# What one set's outage must cost the others

Status: current, but the first two options together [have since ended the first cost](../bugs/restores/unsure-set.md).

## Removals in a set that is unsure

A set that has restarted while another is down gives `EROFS` for `rm` and `mv`.

| Option | Verdict |
|---|---|
| Admit a set whose notes outside the data folders show no restore | The notes go back with whole machines. The set would then also free files |
| Allow removals, and free nothing until it is admitted | The next thing to try. [Audits](audits.md) already save what a reverted set removes. But files beneath an old name end in `/lost+found`, and a second move of an old name has the same count as the lost one, which the model of pointers must cover first |
| Allow them only for files that were made since the start | Safe, and enough for a job's temporary files. But no entry says when it was made, and mounts keep blocks of inode numbers from before |

## A mount with a file lock in the set that is down

Its calls on sound sets wait, and then fail. The mount cannot tell a set that is down from one that only it cannot reach, and there a rival may have the lock.
Nothing says which files a lock guards, so [any call](lost-lock-is-a-crash.md) could then overwrite the rival or read its half-made change.
The sound sets' servers cannot vouch for the outage either, since a partition can hide that set from them too.
