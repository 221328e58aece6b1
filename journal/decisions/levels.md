# Levels: upgrades without a stop

Status: current. Release 0.3.0 [began afresh at level 4](one-protocol.md).

A volume has one level. A release speaks its own and the one before, and `sixfold upgrade` raises it by two signed descriptions.

## The problem

The handshake demanded equal versions, and the wire had had 19. So an upgrade stopped every machine. A review then showed that relaxing the handshake would lose data: mounts lead logs, and a leader that rewrites an inode drops the
fields that it does not know. An old mount would have erased a new quota's id with any write.

## The options

| Option | Why not |
|---|---|
| Agree on a version for each connection | An old mount and a new one never talk to each other, and yet they rewrite the same inodes |
| Keep unknown fields, and write them back | The field would survive, and its rules would not. An old leader would copy an era that it should have raised, or make a file without its directory's project |
| Raise the level by itself once all nodes are new | Nobody could then put a bad release back, and no node knows of every mount |
| One description | A mount that had heard from one server would write the new level, while servers that had not heard still let an old mount lead or trust its leases |
| **A floor, and then the level** | Chosen |

Five servers of each set must have saved the floor, where other changes of the description need four. With four, one that loses its disk leaves three that would serve an old client, and a second fault makes that a read quorum.

## What we added to the plan

The plan kept the level only in the description. But a server's copy of that is a file beside its store, which a full disk can refuse and a backup can leave out. An old program would then open the store, and rewrite rows
while it replayed the WAL, before any peer could tell it. So from level 2 on a leader tags each inode with the level, and a store keeps the highest tag in its checkpoint's mark. That costs two bytes in each entry and each inode's row.

That opened a hole of its own: one entry with a high tag, from any writer, would have made a release impossible to put back. So a server takes no tag above the floor.

A leader goes by the higher of the volume's level and the inode's tag. It may get a lock before it has heard the news that the last holder had.

## How it is checked

No older release has levels, so `SIXFOLD_ONLY_LEVEL=1` makes this program play one. That shows who is let in and what is written, but the program still knows every field.

| Check | What it does |
|---|---|
| `sixfold-sim --runs upgrades` | Restarts every node as the new release amid a storm, puts two back, and raises floor and level while one old client keeps asking. Descriptions spread by the simulator's own rule, and not through the transport |
| `faults::upgrades` | The same with real processes under the checked load, with no error allowed; and `--force` past an old mount and an absent old server |

The simulator passed 2,000 seeds, and catches both planted bugs within the first three: a server that welcomes any release, and a leader that writes at its release's level.

Once, we also tried three real packages: the last release without levels, this one, and a copy that was patched to have a level 3 with a new field in every inode. Twelve servers and two clients, each in namespaces of its own, ran the upgrade guide's commands with real `apt` and a stand-in for systemd.
The second upgrade ran under load, with one server put back on the way. No call failed, and all 1,247 files that were made meanwhile read back right.

**That found a bug which the tests could not.** A server refused to start if its volume file was two levels behind its release. But nobody copies that file again, and the server's own newer copy is lost with its disk. So after two upgrades, no disk could have been replaced.
Such a server now asks its peers first. The variable above used to set only the highest level, and so could not play a release that is too new.

## What is left

A mount is upgraded by mounting again, so its machine must be between jobs. Handing a mount to a new process is not built.

A package's version ends with the time of its build. A commit's number would be reproducible, but two builds of one commit or of a changed tree would then share a version, and apt would again install nothing.
