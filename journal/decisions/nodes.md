# Which kernel inode a lookup gets

Status: current.

Renames that the kernel answered by itself, and directories that it had in two places.

FUSE calls the kernel's inodes **nodes**, and the mount chooses one in each answer to a lookup. The kernel draws conclusions from that choice without
asking again. The functions named here are in `fs/namei.c`, `fs/dcache.c` and `fs/fuse/dir.c`. We read recent versions of them, though not the very one that
we ran, which was Linux 7.3.

[names-in-use](../bugs/mount/names-in-use.md) has since changed when a lookup gets an alias or is told that a name is missing.
[Errors have replaced](errors-for-guessed-names.md) the first two guesses under "What is left".

## A rename with two winners

A rename looks up its source and then its target. If both are one node, the kernel returns success and sends no request. That is right for two hard links.
It is wrong if another machine made the same rename between the two lookups.

Our first fix looked at the source a third time, and gave the target a second node, an **alias**, if the file had left its old name. Outside testing
had the winner rename the file back at once. The third look then found it in place, and took the two names for hard links. An exchange needed no luck at all.

| Option | |
|---|---|
| Confirm both names in one transaction | Exact, but a `stat` of one hard link after another would write to both directories, which a read-only client cannot do. Not built. |
| A node for each name, always | Cannot lose. But hard links would share no page cache, and a FIFO or a socket that was renamed elsewhere, or bound under one name and linked to another, would be cut off from its users. Kept only as the fallback below. |
| `ESTALE`, so that the kernel starts again | It does so only once, and the race can be lost twice. Not built. |
| Ask `/proc` whether the caller is in a rename | It does not show an `io_uring` worker's call. Used only to choose between two errors. |
| **Recognise the rename by the order of its requests** | Chosen. |

Before an ordinary lookup the kernel checks the directory's permissions, which with timeouts of zero is a `GETATTR`. `__start_renaming` makes its two
lookups one after the other, with no check between. So a lookup that directly follows the same thread's lookup of another name is for a rename's target.
If it finds the source's inode, it gets a new node that nobody else is ever given, and the rename reaches the client, which decides it in one transaction.
No timing is involved. If the kernel ever skips a check before an ordinary lookup, the cost is a needless alias, and never a skipped rename.

The old code also forgot a thread after 1,024 lookups by others, which a slow thread could outlast in the middle of its rename. A thread is now forgotten only
once it has ended. Callers outside the mount's PID namespace all have thread number 0, so for them a node stays bound to one name. We ran three such mounts by
hand, with two processes each: 671 claims of a file and 437 of a directory, none wrong.

The kernel also refuses `RENAME_NOREPLACE` by itself when the target exists, so the loser of the same race got `EEXIST` for a file that was its own source.
That was over half of all claims. Here `/proc` gives the flags. If the kernel would refuse, and the source has changed or is the target, the lookup answers that there is no
such name. The kernel then sends the rename, and the client gives the true answer.

## A directory in two places

The kernel keeps a directory in one place. [We had](mount.md#a-directory-that-moved-elsewhere) given an alias to every directory that turned up
under a new name. But `flock` on a directory never reaches a FUSE server (`fuse_dir_operations` has no entry for it), so each node had locks of its own, and two programs both got an
exclusive one. `getcwd` never followed a move, either.

`__d_unalias` moves a node to its new name. Under the same parent it needs no lock, so those aliases had never been necessary. To a new parent it *tries* for the rename lock and the old
parent's, and gives `ESTALE` if either is held. We cannot keep another thread from taking them. So there is no way to have both one node always and no `ESTALE`. The rules now:

1. A lookup offers the node that the kernel has. If the thread's next `GETATTR` is for that node, the move has worked. If not, the kernel is repeating the call, and the repeat gets aliases.
2. A lookup inside a rename between two directories gets an alias at once, since its caller holds the lock.
3. Two nodes of one directory are never open at once. The second `open` gets `ESTALE`, and its repeat is offered the node that is open. If that fails too, the program sees the error, which is better than a lock that excludes nobody.

The kernel's old tree also gave false refusals. A program holds `a/inner` open, another machine moves `inner` out, and the program moves `a` into it: `__start_renaming` sees a loop.
A rename's lookup now checks each name between its two directories, and gets an alias if one has changed.

## A live directory taken for dead

The randomized test of several mounts found this one. After an `rmdir`, or a rename over a directory, the kernel marks the node that it had *looked up* as dead. If another machine
has swapped that directory away meanwhile, we remove a different one, and whoever is in the first gets `ENOENT` for good. The client now removes only the directory that the kernel has in hand, and otherwise
gives `ESTALE`. The repeat removes whatever it finds, unless the node is open. A node that was marked dead is never given out again.

The same test found that `open` with `O_CREAT` gave `ESTALE` when it lost to a `mkdir` twice. It now gives `EISDIR` the first time.

## Result

One run of each at 44b5a01, on a busy machine. All are in `posix::moves` but the last, and all pass now, as does pjdfstest.

| Test | At 44b5a01 |
|---|---|
| `a_claim_by_rename_has_one_winner_although_it_is_given_back_at_once` | 8 and 9 wrong in 500 claims of a file, within and between directories. None for directories |
| `every_exchange_that_succeeds_has_happened` | 21 of 40 rounds ended swapped |
| `a_rename_that_may_not_replace_is_not_refused_for_its_own_source` | 54 and 60 of 100 |
| `a_moved_directory_has_one_exclusive_lock_and_its_descriptor_follows_it` | Locked twice after the first move |
| `a_moved_directory_is_found_and_never_locked_twice_while_this_machine_is_busy_renaming` | Locked twice after 67 of 100 moves |
| `a_rename_is_not_taken_for_a_loop_because_of_where_a_directory_used_to_be` | `EINVAL` |
| `an_open_directory_outlives_the_removal_of_another_that_took_its_name` | `ENOENT` |
| `races::a_create_that_loses_to_a_directory_says_so` | `ESTALE` |

The mount now keeps a record for each node that the kernel remembers, files too. A listing gives the kernel no attributes any more, so that every node comes from a lookup or a create.

## What is left

- A rename's flags are in no lookup. Where `/proc` does not show them, the loser of a `RENAME_NOREPLACE` can still get `EEXIST`.
- A working directory that is swapped away during both tries of an `rmdir` of its old name was marked dead. It is [now spared](../bugs/mount/working-directory-marked-dead.md) if `/proc` shows it.
- A thread that wakes very late can move a node back to where an old answer had it. We then expect no move to be needed, and a call during a rename could get `ESTALE`. We have not seen it.
- A create that twice loses to a symbolic link or a FIFO gets `ESTALE`, because `fuse_create_open` accepts only a regular file.
- All this leans on `default_permissions`. Whoever drops that, or raises the timeouts, takes the `GETATTR` away, and must find another sign of an ordinary lookup.

## Why the checks missed it

The simulator and the models start below the kernel, and none of these answers came from our code. The test of a claim by rename was written from the one order of events that we
had seen: each file was renamed once and stayed. It confirmed the fix and did not attack it. We never asked what the third look proved, which was only that each name had led to the file at
*some* time. For aliases we had listed the price that we noticed, `getcwd`, and had not gone through what else the kernel hangs on an inode.
