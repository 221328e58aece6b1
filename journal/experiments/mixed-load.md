# Hunting hangs with a mixed load

Eighteen threads in six processes, on three real mounts, make random calls on one or two files. Each call is timed.

The load is `posix/mixed_load` among the cluster's tests. A model wrote it and ran it, on a debug build and three cores.
