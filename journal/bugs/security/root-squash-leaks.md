# A squashed root passed the checks that only the kernel makes

Narrowed: hidden calls, and questions about a directory that root may search, still pass.

**Found by** a model that read [this journal](../../decisions/confined-mounts.md), and again by one that compared mounts with ext4.

**How it showed.** Root opened another user's private FIFO, connected to its socket, watched and entered a closed directory, and gave a secret file a further name. `access` said yes to everything.

**Cause.** The kernel decides these by root's capabilities. All but the link send no request of their own.

**Fix.** The mount applies the rule on hard links itself. Each of the other calls sends a `GETATTR` for its check. If the squashed caller lacks any right to that file,
the mount looks up which call it is in, and refuses if that call needs the right.

**What is left.** Nothing says whether a directory is the end of a path or on the way. So `access` and `inotify` are refused only for a directory that the caller may not search either.
A call through `io_uring` or `openat2`, or by a 32-bit program, looks like a `stat`, which must pass.

Two other ways fail, by the kernel's source. An error in place of the access list beats the capabilities, but the kernel asks for no list for the owner or for mode 0600.
A mount in a user namespace without root would not help, since the first namespace's root has every capability there too.

**Cost.** On such a mount, each `GETATTR` also reads the leased permissions, and one of a file looks into `/proc`.

**Tests.** `a_squashed_root_passes_no_check_that_only_the_kernel_makes`, and the known issue's.
