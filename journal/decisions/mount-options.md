# What `mount -o` means

Status: current.

`RWF_APPEND`, `st_blocks`, and what `mount -o` means.

`mount -o remount,ro` exited with 0 and changed nothing. The helper took `remount` for an option of `sixfold mount`, but never got that far: it first saw that the volume was mounted, and
returned early, as it must for `mount -a`. And it passed every option that it did not know to `sixfold mount`, which refused `noexec`, `relatime` and `user`.

The helper now puts each generic option in one of three classes, which [the guide](../../docs/install.md#mount-it) lists: the kernel enforces it, it asks for nothing that we do not do, or it fails.

- **A remount** changes only the kernel's flags, so the helper hands it to `mount --internal-only`. mount(8) repeats the options in fstab, so the helper cannot refuse every `cache=`. It refuses
  those that are not on the running mount's command line.
- **The early return** fails if it is asked for a restriction that the mount lacks. Otherwise `mount -o ro` on a writable mount would be the same silent lie.
- **`relatime`** is accepted with a note. To honour it, a read would have to write a record, and take the lock from every other reader. To refuse it would break fstab lines that are copied from
  elsewhere. `strictatime` is asked for only by those who need it, so it fails.
- **`suid` and `dev`** never reach the helper: util-linux 2.38 drops them as its defaults, unless `user` is there too. We found that only by trying. To follow its defaults would let root on one client
  become root on all, so the mount stays `nosuid,nodev`, and the two have second names.
- We could have set the flags with a remount just after mounting, and spared `sixfold mount` three options. That leaves a moment in which a `noexec` mount runs programs.

The package also installs the helper as `mount.fuse.sixfold`, the type by which mount(8) knows a volume that is not in fstab.

## Which option wins

A reviewing model suspected that `rw` could override `ro`, and `allow-suid` override `nosuid`, in ways that mount(8) does not. We tried over 30 mounts and remounts with util-linux 2.38, and found no such case.
mount(8) settles `ro` against `rw` before it calls the helper, and the helper lets a restriction win over each of our second names. Two things do lift a restriction, and do so on any file system.
A remount starts again from fstab, and one that names a source as well as the directory goes straight to the kernel with mount(8)'s defaults. The guide now warns of both.

## Why the checks missed it

The helper was run only by the test that follows the deployment guide, with the guide's own options. `mount_options.rs` now runs the real mount(8) against an fstab of its own, and tries
to write and to run a program after each step. We tried a mount by an ordinary user, `allow-suid`, and a remount without fstab only by hand.
