# One credential could take more memory than a server had

One credential could take 20 GB of a server that had less.

**Found by** the independent review of 4a7cdd4, among the limits that our own documents admitted.

**How it showed.** By adding up the [limits](../../../docs/security.md#what-a-credential-can-use-up). They let one credential take over 20 GB, so on a smaller machine the kernel would kill the server before any limit was met.

**The cause.** The limits were constants, sized for 600 mounts on one credential.

**The fix.** The five limits that make up nearly all of that sum follow the memory of the machine, or of the server's control group, below 48 GiB. They stop shrinking at 3 GiB. Most are still for each credential, so several
hostile credentials together can take more.

**The cost.** A farm of hundreds of mounts on small servers meets the limits sooner. With 16 GiB, a credential may hold 5.6 million locks, which is enough for 300 mounts with full caches.

**The tests.** `a_small_server_has_small_buffers` and `a_group_has_no_more_memory_than_those_above_it`, in the transport. No test drives a real server to all the limits at once.

At the smallest limits, 80 mounts on one credential each read a file of 48 MiB twice at once, and then each wrote 12 MiB. No call failed.
