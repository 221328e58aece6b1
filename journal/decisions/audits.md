# A move leaves its receipts with the other set

Status: current, but [a later decision](audits-before-sessions.md) stops a reverted set, and closes what was left.

How a running set finds out that it has lost its half of a move, and why no file is deleted before that.
[The design](../../docs/design/admission.md#audits) has the rules.

## The problem

[Admission](admission.md) compares positions, and new writes make up for lost ones. So a set could go back unnoticed, and the removal of
an old name then deleted a file that had a new one. That was the known issue `unnoticed-restore`, which had no test. We staged its cases
in the simulator, in `farm/audits.rs`, and ran them with the audit, the wait and the new step of the mend switched off:

| Case | Runs that failed | With them |
|---|---|---|
| A revert with memory to a moment before the move | 6 of 6. Each of the three that removed the old name lost the file | 0 |
| An older snapshot, and a removal just before the revert is noticed | 4 of 4 lost the file | 0 |
| The other set is down while writes make up for the loss | 4 of 4 lost the file | 0 |
| `rm -r` of a directory's old name, with a file on a third set | 4 of 4 | 0 |
| A revert to between a vote and its resolve | 4 of 4, of which two removed the name and lost the file | 0 |
| A restore and its admission between two votes | 4 of 4 left two names | 0 |

The second row was a surprise. The set was mended, and that did not help: the mend took the new name of a file without links for dangling, and dropped it.

A reverted set has the memory and the inputs of one that was only paused. It cannot know better before it has asked, and to ask before
every removal would cost each a message. But a removal destroys nothing. Garbage collection does, seconds later, and that can wait.

## The options

Only the last was built. The others fell to arguments.

| Option | Why not |
|---|---|
| Ask more often, or heed hearsay while running | Narrows the window, and a busy set makes up for a young snapshot at once. A liar could stop the set |
| Free a file only after the other sets' marks have been asked for again | The right step to guard, but the marks are still positions |
| A checksum of the WAL in each position | The next move's mark replaces the one that showed the loss |
| Doubt a set that has lost all its connections | A server learns of that by timeouts. Every partition would cost a walk, or `EROFS` |
| An index of the names that lead to other sets, asked before each deletion | Exact for one file. But it finds no revert by itself, and does nothing for the files beneath a directory with two names |
| Walk the tree now and then | Leaves two names in sight for hours |
| **Keep the mover's receipts in the other set** | Chosen |

[Receipts](receipts.md) are the one number that nobody else's work raises, and they outlast restarts and rebuilds. A mount already found every
such revert by them. The trouble was only that the mount might be gone. So the deciding vote leaves them with its own set, as debts.

## What else it took

- **The mend runs while the set serves.** A writer can make up a debt, and must not be able to stop a set. It gains a walk of the tree.
- **That mend leaves names within one set alone.** At first it did all that a mend does. In 3 of 1,000 seeds a hostile writer's false debt
  then brought that writer's junk into `/lost+found`. One more seed did so later, by a pointer to a set that does not exist. Those are left alone too.
- **Every set waits for every other's audit.** `rm -r` of an old name removes files on sets that have lost nothing.
  We first meant a server to tell the age of its last audit. But a reverted clock makes an old audit look new. So the asker notes the
  other's clock, and waits for an audit that began later by that same clock.
- **A removal tells the file its directory.** The mend first went by where a file was made or last moved to, and so missed one whose last name was a hard link.
- **Resolves have no receipts,** and their record goes when the mover's slot is used again. To give them receipts would have made mounts
  refuse a set after a resolve on a deleted inode, which writes nothing. So whoever drops an intent first asks whether its decider may have
  dropped a record. If so, the drop leaves a debt that nobody can pay.
- **A bookmark counts on one connection only.** Either end may be reverted, and would then skip debts.

The model, `audit.rs`, has no clock. Each of its five flaws breaks a promise.

## What it costs

- No message and no sync for a move. Its deciding vote and resolves grow by a receipt for each lane that the mount has used meanwhile.
- While moves go on, a server asks each server of the other sets one more question a second.
- A row for each lane of each mount that has moved a name, in each other set. Rows are never deleted, and each new connection between two sets' servers reads them once.
- **While a set has fewer than four servers, or is being mended, no set frees the space of deleted files.** That set may hold the only evidence.

## What is left

- Until the mend, both names show, and a write through the old one changes the file.
- If a mount dies in mid-move, the servers finish the move with no receipts. A revert of its deciding vote is then found by positions alone. If they miss it, the file is kept, but has no name until `fsck --repair`.
