# A store vanished after another thread's copy or hole

**Found by** a model that read `pages/changes.rs` beside the kernel's source. 800,000 random calls had missed it, since none of them stored in answer to another thread's call.

**How it showed.** A thread saw a copy of whole pages, or a hole, and then stored there. Two plain threads on one mount lost 70 to 82% of 1,000 such stores, and none on ext4.
If the store was written back first, the mapping kept a zero where `read` gave the store.

**Cause.** The kernel discards or zeroes those pages when the caller wakes. The mount served them again as soon as it had committed. The hole's lease kept out only other machines.

**A copy** is now left to the kernel whenever its target is open with `O_RDWR`. Programs see no error. It takes the way through the page cache, which only its last piece used to.

**A hole** has no such way round. A page-in cannot wait for the call to return, because the kernel's zeroing waits for that locked page.

| Cure | Verdict |
|---|---|
| Fail each page-in that meets a hole | Needed, and built. But a fault has three tries, and takes the page's lock again before the puncher has woken. Aimed at a starved puncher, 13 of 20 got `SIGBUS` |
| Serve the bytes from before the hole, so that a store counts as earlier | The mount would need every old byte, and proof that the kernel has yet to pass that page. Not built |
| Refuse every hole in a file that is open with `O_RDWR` | Complete. But `fallocate -p` and QEMU open files so, and never map them |
| Refuse once the file has had a page-in too | Tried first. It refuses `fsx`, and any other program that maps and punches on one thread, which cannot race with itself |
| **Refuse once another thread has had a page-in** | Built. A page-in names its thread |
| **Fail the hole if the first such page-in comes during its commit** | Built. The kernel edits nothing after an error. The hole is there, and `EINTR` allows that |

**What the first cure missed.** A reader's page is served while only `O_RDONLY` and `O_WRONLY` files are open. A program that then opened the file with `O_RDWR` could store with no page-in.
Such an `open` now waits for the hole.

**What is left.** The refusal is `hole-beside-a-mapping`. Another thread's first fault can still fall between the mount's answer and the puncher's waking, which is part of `fault-beside-a-hole`.
With a puncher at nice 19 on a busy core, 7 of 60 aimed tries got `SIGBUS`. No store is lost in either.

**Tests.** `posix/edits.rs`. Its four tests of stores fail on b0e84e99.
