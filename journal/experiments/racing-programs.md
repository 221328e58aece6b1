# Real programs that race on several mounts

git, rsync, tar and shells racing on several mounts, with a local disk as the judge.

## The problem

The fixes for [rare races between system calls](random-histories.md) broke common programs, and every check passed. At 79eb0a9 the loser of a race between two `mv`s
unmounted a tmpfs, root in a container got `EACCES` from a harmless `chmod`, a shell got `ESTALE` from `ls .`, and `cp -al` made a running program's `/proc/PID/exe` end in
`(deleted)`. None of these needs a fault.

- The random histories check what calls return. In three of the four, the call that did the harm returned the right answer, and the harm was in the kernel's tree of names.
- Our tests of git, rsync and tar used several mounts, but one after the other.
- Root in our races always had every capability.

[The last section](#real-programs-that-race-in-detail) says what the new test does.

## The choices

| Question | Chosen | Why |
|---|---|---|
| Compare the output with a local run's? | No. Each script has patterns, and runs locally under the same ones | Two runs of a race differ. A message that the local run happened not to give would fail a correct mount |
| Demand that the local run gives each tolerated message? | No. We counted them by hand, below | Some come once in a hundred runs |
| Run for a time, or for a count? | A count. The disturbance repeats until the counted work is done | A busy machine then takes longer, and tests no less |
| Scripts in Rust strings? | Files of bash | A failure can be typed again by hand, and the quoting stays readable |
| The identities in turn, or at once? | At once, on three mounts each | In turn the git scenario took 40 s, and at once with a third fewer commits 12 s. On shared mounts, one identity's renames would keep the kernel from following another's moves |
| How does a user reach a checkout in `/root`? | A mount namespace, with the mounts bound under `/tmp` | git and rsync use absolute paths. A PID namespace also ends whatever a failed script leaves running |

## What it finds at 79eb0a9

Ten runs on Linux 7.3, on 32 cores that other work had loaded to between 30 and 400. No local run failed.

| Script | Runs that failed | With |
|---|---|---|
| `claims.sh` | 10 | The tmpfs gone |
| `permissions.sh` | 10 | `Permission denied` for a container's root |
| `shells.sh` | 10 | `ESTALE` from `ls .`, and a `getcwd` that fails or never follows |
| `link_farms.sh` | 10 | `(deleted)` after the name of a running program, and of an open file |
| `walks.sh` | 8 | `ESTALE` from find, du, tar or rsync |
| `replaces.sh`, `pushes.sh` | 0 | They guard what already held |

It also showed two things that we did not know. A tmpfs inside a directory was lost when another machine moved that directory and this one then ran `mkdir -p` or `touch` on the
new path. And a failing `getcwd` is not always a small harm: GNU make then finds no makefile, and stops.

## Is the list of tolerated messages honest?

We ran each script 60 times on ext4, and `walks.sh` 120 times, and sorted the messages by kind. All runs passed. Every kind that a run on the mounts tolerated also came on ext4, but for two: the
closing lines of tar and of rsync after a directory vanished just before its `open`. du met that same race on ext4 twice.

## Wrong guesses

- **That a loop reported by find was our fault.** With four directories moving, find said `File system loop detected` on the mounts, and du aborted on an assertion. Under a
  fast enough mover du does the same on ext4, in 2 runs of 1,200. Their common library stats a directory by name again after opening it, and a walk that twice finds the
  name gone seems to take the two for one inode. Tolerating the message would hide a real loop, so each walk of theirs now covers one parent, where it can lose that race only once.
- **That moves alone would give walkers `ESTALE`.** Up to 30 moving directories and 16 walkers gave none. To follow a move the kernel tries for the lock of the old parent, so somebody on
  the walker's machine must be changing that parent. With such writers 1 run of 3 failed, and with the directory also held open, 8 of 10.

## What is weak

- The scripts were written knowing the four faults. `shells.sh` tries 13 first uses, and a fourteenth may walk the path in yet another way.
- The local run shows that a script asks no more than a local disk gives. Only review shows that a pattern allows no more.
- The patterns are the words of GNU coreutils 9.1, tar 1.34, rsync 3.2 and git 2.47. Other versions may need others, and the local run will usually say so.

## Real programs that race in detail

As of 01f28ed8.

The random histories judge what each system call returns. They do not see what the kernel does as a result, such as detaching a mount or
marking a running program as deleted. `crates/sixfold/tests/cluster/posix/scenarios` looks for that, with ordinary programs that race on three mounts.

```sh
cargo test -p sixfold --test cluster scenarios -- --show-output   # with each run's time, and how many messages it tolerated
```

| Script | The race | What must hold |
|---|---|---|
| `claims.sh` | All three claim each job with `mv JOB done` | One winner for each job. A tmpfs below `done` stays mounted |
| `permissions.sh` | make, `cp -al`, tar, rsync, find and git, under a `chmod` and `chown` that take no right away | No refusal. Builds, copies and commits are right |
| `shells.sh` | A shell's directory moves elsewhere, and one of 13 commands is the first to use the new path | `ls`, make, `getcwd`, `..`, a `flock` and a tmpfs inside all follow the move |
| `walks.sh` | find, du, tar and rsync, while a directory moves from parent to parent and files come and go | Every walk finds all that stays, and copies only right bytes |
| `link_farms.sh` | `cp -al`, du and `rm -r` on a release that is in use | `/proc` still names the program. Every hard link gives `ETXTBSY`, or leads to the same FIFO. Link counts are right |
| `replaces.sh` | rsync and `mv` publish a file, a program and a symbolic link while they are read and run | No name is ever missing, and no version mixed |
| `pushes.sh` | Three git clones push to one branch | Each commit lands once, and `git fsck` finds nothing |

Each script runs as a user whose rights come from a supplementary group, as root, and as root with Docker's default capabilities. The files belong to yet another
user. If the test is not run by root it needs user namespaces, and the three differ only in their capabilities.

A script fails if a command fails, if a result is wrong, or if a program prints anything that the script does not tolerate by a pattern. The patterns are what the
loser of a race says on a local disk. Each script first runs on three bind mounts of one local directory, with the same patterns and checks, so a failure
headed `local/` is the script's own fault. Add a pattern only for a message that a local disk gives, or for a harm that [docs/guarantees.md](../../docs/guarantees.md) states.

The scripts stay clear of one stated harm: `shells.sh` asks for `getcwd` only once its machine has used the new path. They do not cover faults, overlayfs, or callers outside
the mount's PID namespace. The three mounts share one kernel and one clock.
