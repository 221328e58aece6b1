# Proving a commit false after its witnesses have restarted

Status: current.

## The problem

A faulty writer tells one server of a commit that never was. That server repairs its copy only if three peers that lack the commit cannot have lost it, and the only proof was
that they had kept running. If three restarted before its next pass, `heal` never returned. [Two bolder rules](../bugs/healing/ruined-inode-stops-a-rebuild.md) had failed: one erased
a true write, and one left 3 of the test's 12 cases.

## The wrong guess

We had written that no rule can tell, since the six disks equal those after a true commit and a rollback of four. The disks do. But the server has also *heard* its peers
after the commit arrived. A true commit is synced on five servers before any hears of it. So a peer that restarts with all the WAL batches that it reported after that moment has not lost the commit.

## The options

| Option | Outcome |
|---|---|
| Move the lone copy aside, and repair from the five | Not built. The store keeps one version of an inode, so this needs a second, and a salvage that can swap it back. After a true rollback the set would heal to the older bytes, and three right folders would no longer be enough by themselves |
| Leave the copy in place, and let `heal` return | Not built. It would pass the test and repair nothing |
| **Use what the peers last reported** | Repairs all 12 cases, and discards only what is proved false |

A greeting now carries its server's count of synced batches. The store counts its commits, and each inode in memory has the count at its last one. An inode that has left memory gets the
highest count of any that has left, which can only lose a proof. That is one comparison for each change of an inode, and nothing on disk.

`peers_that_have_lost_a_true_commit_have_no_alibi` rolls four peers back at 40 moments after a true commit, and the fifth keeps its copy each time. Without the comparison of batches, 3 of the 40 lose it.

## What is left

The proof is in memory. If the server restarts too, or has not heard its peers between the lie and their restart, it still disputes the inode, `status` names it, and a salvage ends that.
In the second case it has seen exactly what it sees in `a_true_commit_is_kept_by_the_one_server_that_has_not_lost_it`. The first could be narrowed by storing each inode's last WAL batch.
In both, the server now [keeps its copy aside](disputed-commits.md).
