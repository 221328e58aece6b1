# Which admitted weaknesses are bugs

Status: current.

## The problem

The manual and this journal admitted many ways to do harm, and the known issues had none of them. A model went through them by reading, with one rule.
Trusting a credential as far as its role goes is no bug, and nor is what is plainly unsupported, or what no implementation could do. All else is.

## No bugs

| What | Why not |
|---|---|
| A `client` credential is past all permissions, and can ruin an inode or spoil others' calls on it | Its role may overwrite or delete every file, which is no less |
| It can slow the servers, by crowded buckets, long lists or false tickets | It may also fill the disks. It stays within its quotas, and can be revoked |
| Strangers can slow new connections | A server must begin a handshake to learn that a caller is a stranger. Their number, time and bytes are bounded |
| A server at its address can hand out false data, or make mounts refuse its set | Its role includes a client's, so it could as well write those bytes |
| One server's unsigned word stops a set that has never voted under format 10 | The others hear the same from a thief as from the one right folder. [Two attempts](../bugs/security/lying-server.md) to tell them apart both gave wrong answers. It ends with the first vote |
| A reader delays writers, by up to 2.5 s for a lease and 10 s for a lock | Its role may cache and lock, and a reader that is slow on purpose looks like one that is paused. Each wait is bounded |
| A restore undoes a later `chmod` or move | That is what a restore is. No store that knew of the change is left |
| `--replay-old-wal` replays batches that a user has forged | In format 7 [they are the same bytes](../bugs/security/forged-wal-batches.md) as real ones. The default is to refuse |
| Disks hold plain bytes. The metrics page and `bench --meet` need no credential | Encryption at rest is not supported. The other two are off unless asked for |
| `du` aborts, and `find` reports a loop, while directories move | Their library takes two vanished names for one inode. `du` [does so on ext4 too](../experiments/racing-programs.md#wrong-guesses), where the race is narrower. We did not run this again |

## Open

- **Several credentials can exhaust a server's memory.** A total for each of the four large limits would be simple, but would end honest sessions: a hundred machines with a credential
  each can pass a small server's total of locks while nearly all its memory is free. It takes one budget in bytes, which the transport, the replica and the home all draw on. Not built, but [the totals since are](../bugs/security/credentials-exhaust-memory.md).
- [A reader can fill the disks](../bugs/security/reader-fills-servers.md).
- [A squashed root passes a few checks](../bugs/security/root-squash-leaks.md).

## Leads that we only read

- overlayfs can look two names up with no check between, which the mount takes for a rename. That changes an answer only if another machine moves something in the layer, which overlayfs does not support.
- A stranger's `chown(-1, -1)` pauses a directory's changes of names. Linux allows that call, and it takes the directory's lock on ext4 too. Whether many machines can starve the owner has not been tried.
- One user can keep any number of directories in the kernel, and each counts against the credential's references. That takes a million on the smallest server, and has not been tried.
