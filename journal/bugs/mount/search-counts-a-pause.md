# A pause of the mount passed for a mount beneath a moved directory

**Found by** the random histories, in which an `open` once got `EINTR` beside renames. A model found this cause by reading, and staged it. That history was not kept, so we cannot be sure that it had the same one.

**How it showed.** A call on the old name of a directory that another machine had moved got `EINTR`, although nothing was mounted beneath it.

**Cause.** A search of `/proc` for mounts says that there is one when it gives up. Its caller's limit of 0.5 s left out any pause of the mount, but the searcher had a second limit that did not.

**Fix.** The searcher has no limit of its own, and goes on for as long as it is awaited. That covers the search for working directories too. It costs nothing.

**What is left.** A search that really takes 0.5 s still has this effect, which is a part of `old-path-is-interrupted`. We tried no cure: to assume no mount would detach real ones, and
[to wait](many-mounts-stall-other-users.md) lets any user stall the others. The limit of 10 s on a refresh's searches still counts a pause.

**Test.** `a_pause_in_a_search_for_mounts_refuses_no_call`. Its script gave `EINTR` with the program of a5b8f1ed.
