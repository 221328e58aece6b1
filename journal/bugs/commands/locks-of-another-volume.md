# `locks` showed a file of another volume

`locks` took a path on a mount of another volume for one of its own.

**Found by** reading the code, after [a related bug](locks-under-a-bind-mount.md).

**How it showed.** Given a path on a mount of one volume and the volume file of another, `sixfold locks` looked the path up in the second. If that had the same name, it reported on the wrong file.

**Cause.** Nothing in the table of mounts said which volume a mount shows. The command must not ask the mount, which may be the one that is stuck.

**Fix.** A mount's source is now `sixfold:` and the volume's id. `locks` compares that with the volume that it was given, and fails if they differ.

**Cost.** `df` and `mount` show the new source. A script that looked for the source `sixfold` should look for the type `fuse.sixfold`.

**Test.** `locks_refuses_a_path_on_a_mount_of_another_volume`, in the cluster tests.
