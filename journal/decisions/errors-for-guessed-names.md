# An error where the mount guessed about names

Status: current. It supersedes parts of [nodes](nodes.md).

Five known issues had one shape. The mount could not learn something, chose the likelier answer, and was silently wrong in the other case.
Each had a test that showed it. A false error is the lesser evil, as long as ordinary programs do not meet it.

| The guess | What went wrong | Now |
|---|---|---|
| A move that failed once will always fail, so stop trying | `..` led to the old parent for good | Each call in the directory tries, three times for 750 ms, and then gets `ESTALE` |
| Whoever enters a moved directory last matters most | Earlier programs kept the old `..` | The newcomer gets `ESTALE` if `/proc` shows a working directory there. Any node that is left behind gives `ESTALE` |
| Nobody holds a directory that is neither open nor in `/proc` | The kernel took a live directory for removed | A repeated removal gets a node of its own to mark |
| A hidden rename has no flags | `EEXIST` for its own source | `ENOENT` if the source is missing, which is right for any flags. `EINTR` if it has changed in another way |
| An empty `SETATTR` comes from a write | A stranger's `chown(-1, -1)` succeeded | The leader refuses, and the mount passes that on if the call is a `chown` |

## Sparing every directory

After a removal the kernel marks the directory that it had looked up as dead, whichever one the servers removed. So the removal names the one that it expects.

| Option for the kernel's one repeat | |
|---|---|
| Spare what `/proc` shows in use | What we had. It misses `O_PATH`, and reads an entry of every process |
| Spare every directory | Tried. A plain rename over a name that another machine keeps removing and making got `ESTALE`, in `an_open_directory_outlives_the_removal_of_another_that_took_its_name` |
| Spare every directory that still has a link | Built, and passed those tests, since a victim that has been removed may well be marked. But a rename of which nobody holds the target still fails if that is moved twice, which our model of histories rightly forbids |
| Go on as before, and give the holder `ESTALE` at its next check of permissions | Not built. A call that is already past that check still gets `ENOENT` |
| **Answer the repeat's lookup of the victim with a private node** | Chosen |

The kernel then marks a node that nobody else has, and the removal can take whatever has the name. Any node that is shared is spared, with no exception.
The price is that the kernel drops the name of the shared node, so `/proc` shows an `O_PATH` descriptor as deleted until the next lookup. A directory that is open, worked in or has mounts keeps its name, and its remover gets `ESTALE`, as before.

At first every repeat did this, and `a_lost_rename_leaves_its_target_in_place` saw a name dropped for a rename that could only fail. Now it takes a first try that has lost its victim, or a rename onto an empty directory.
A call that has spent its first try on another race, and then loses this one, can still get `ESTALE`.

We took the test for a link out again, as needless beside this. On an overloaded machine `removals_that_race_with_other_removals_are_not_refused` then failed once, with an error that it did not print.
A search for users that runs out of time would explain that, since it counts as a find. So both stay: a victim that is dead needs no search and no repeat.

## The newcomer

To refuse every alias that may be kept would need no search. But the kernel remembers directories that nobody uses, and any rename between directories holds the lock that a move needs.
So an `open` beneath a freshly moved directory would fail on a machine that is merely busy. The search stays, and now decides only who gets the error.
A newcomer first waits 750 ms for the move, as it did only for an open directory.

## What it costs

- While a slow call has the old parent locked, each call in the moved directory waits, and fails after some seconds. Most of them never use `..`, but the kernel asks the same for all.
- A hidden rename whose target exists reads its source's name once more.

## What is left

- A hidden `chown(-1, -1)` of a stranger's set-id file cannot be told from a hidden write. We first let both pass, for the sake of the writes. But [most of those are refused anyway](refusing-rings.md), so both now get `EOPNOTSUPP`. With the option `io-uring` both pass, and the manual says so.
- `getcwd` sends no request, so it cannot be refused.
