# Inodes list their names

Status: current.

**The problem.** An inode had only a count of links. A restore of one set could bring back the old name of a moved
file, and removing that name deleted the file. Mounts kept
[tallies](../bugs/restores/restored-name-deletes-a-file.md) to notice restores, but missed salvages and moves just
before an outage. `a_file_outlasts_a_name_that_it_did_not_count` showed the loss.

**The decision.** Each name is stored on both sides, with an id and a count of renames.
[The design](../../docs/design/admission.md#the-mend) has the rules.

## Where a vote finds the pointer

A rename was to gain no message, and a leader with a cold cache must fetch any item that it reads. The state needs
no fetch, but every log entry carries it whole, to six servers.

| Option | Bytes in each log entry | A cold vote fetches |
|---|---|---|
| Whole pointers in the state | 20 and the name, for each of up to 65,000 links | Never |
| Items alone | 5, for the generation | Always |
| Items, and the sum of their stamps in the state | 15 | With several names |
| The same, less the generation (chosen) | 8, and 1 more after a rename | With several names |

The first two rows are estimates. We built the third, and took 15 bytes for nothing. But a small write then sent
5,524 bytes against its budget of 5,500. The first name's id is the generation, so subtracting that leaves a zero,
which is not stored. An upgraded file has no generation, and carries 13 bytes.

A sum beats keeping the first link's stamp, because `link` and then `unlink`, as git and Maildir do, would leave a
file with one name that still needs the fetch.

## Old volumes

Giving old entries random ids would change an entry under a client that had just looked it up, and would make a
restored old directory look foreign. An id that is a hash of the entry's place is the same before and after the walk.

The walk uses a transaction for each name. One operation on the inode would be cheaper, but it races: the walker
reads `a` of a file that is also `b`, somebody unlinks `a`, and the file then lists `a` as its only name.

## What the model showed

The model (`names/pointers.rs`) has 4.5 million states, and catches six planted flaws. It was written just after the
code, and refuted our belief that pointers alone make every stale name harmless.

1. A rename commits, its source is restored, and the old name is removed, all before the file has resolved the
   rename. The file still lists the old name, and loses its link. We made a late rename count the link again.
2. The model then renamed the old name instead of removing it, in the same window. Two names got one stamp.

A file with an unresolved rename cannot know which name is true, so we took the first fix out again. The window is a
rename that stays unresolved throughout a restore. A mend waits for that intent and drops the old name before the
set serves anybody.

**Removals are judged when they are resolved, not when they vote.** A victim that refused a stale name would need a
second kind of attempt without a victim, and a queued replace has only a forecast of its victim.

## Names from before disk format 10 in detail

As of 01f28ed8.

An old entry has no stamp, so its id is a hash of its directory and name. An inode accepts such a name for as long
as it counts more names than it lists. After the upgrade one server walks the volume in the background, and gives
each old name its pointer. That moves no time. If the walk meets a stale name, it goes on to mend the tree.
`sixfold fsck` says how many names are left.
