# Cached pages are leased

Status: current.

A mount serves a page only under a lease on its file, so that a mapped file is one memory on all machines.
[The design](../../docs/design/pages.md) has the rules.

## The problem

Each machine's kernel kept its own copy of a mapped page. The mount kept a **twin** of every page that could take
stores, and committed the bytes in which a write-back differed from it. Six known issues came from that, each with a
failing test. A store of the value that an old page showed was no difference, so it was dropped. Atomic additions on two
machines lost each other. SQLite's WAL mode had to be recognised by its file's name, and refused.

Nothing said which files a lock guards, so every lock and unlock emptied every mapped file on the mount, at one commit
for each page. Beside 16 MiB of another program's stores, an unrelated lock took 3.5 s.

## The options

| Option | Verdict |
|---|---|
| Keep twins, and close their races one by one | Cannot work. A difference shows neither an unchanged store nor the order of two |
| Refuse shared mappings | SQLite, LMDB and linkers need them |
| A lease for each range of pages | A fault reads 32 pages around itself, and the leader would need a table for each file. Not built |
| A shared lease that turns exclusive at the first store | The kernel sends no request at a store (`fuse_page_mkwrite`) |
| **One lease for the file, exclusive if a program could store** | Built |

**The shared lease is recalled after the commit.** A recall before the change would cost a second round, since the size
must follow afterwards anyway. The leader shows a change to nobody until its notice is confirmed, so one notice does both.
The price is that a page-in waits behind notices, and so a notice must never wait for a page.

**The exclusive lease is a file lock.** That gave it a token, survival across leaders and lapsing, with no new code on the
servers. The inode's state repeats its holder, so a plain read or write tests one field. We first meant rivals to queue
for that lock, which is five commits for one read. They wait in the leader's queue instead, and a note wakes the holder's
parked read. That is two commits, and it works for a read-only mount.

**Write-backs during a sweep are answered early.** A drop writes one page, waits, and then takes the next. We considered
an `fsync` by the mount's own thread, and 64 drops side by side. Neither ends while the servers are away, so a machine
that was cut off would have kept pages that it had no lease on. With early answers, a recall of 32 MiB took 0.54 s, where
`msync` took 0.27 s. The price is that `munmap` during a recall can return before the commit. `msync` and `close` do not.
That [lost data](../bugs/mount/munmap-returns-before-the-commit.md), so now only a machine that is out of touch answers early.

## The model

`testing/model/src/pages.rs` has two machines, one page, and kernels that lock, cut and freeze as Linux does. With seven
faults, stores, writes, truncations and silences it holds in 61, 37 and 14 million states, for two, one and no machines
that can store. It catches each of 14 weakened rules.

It found one deadlock in our first rules. A holder loses its lease while its own truncation has frozen a dirty page. The
next holder's notice then waits for that page, and the truncation for the notice. So a notice leaves such pages to the lease.

The model lets a mount confirm a size that it has put off, and knows when a caller has woken. All the later bugs were there.

## What racing truncations found

Two loads ran on three mounts, with four busy cores and commits of about 6 ms. In one, twelve programs store, sync, write
and truncate. In the other, three call `sendfile` while two machines refill and cut a file that never holds a zero.

| What we saw | Cause | Fix |
|---|---|---|
| Calls of 2.8 s | A notice waited for a barrier, that for a `pwrite`, and that for a locked page | Confirm without the barrier while a page is locked. Calls then took up to 0.7 s |
| `SIGBUS` after 4.5 s | A page-in needed a new size, which had to wait until the last `SETATTR`'s caller had woken. The barrier that shows this was behind a call that waited for the page | Read that thread's state in `/proc` |
| 12,000 of 260,000 calls sent zeroes | Our guess that a sleeping writer has set its size was wrong. This kernel first drops the written pages, and can sleep there | Keep counting on that size, except for a page that the writer has yet to drop |
| Cuts began beside waiting page-ins, and a load inside the file got `SIGBUS` | A page-in that was answered for a cut went on counting as one that has its bytes | Count it with a guard |
| Writes of 10 s | A write's answer waited for a cut, after its size had been noted, and that size kept the page-in from being served | Wait first |
| Five times a second, a larger size was confirmed before the kernel had it | A cut lost the race for a page's lock to the next page-in, which waited for that very notice | Keep the cut page's bytes, and answer such a page-in from those |

Reading found two more ways to a false size: a raise that ran late because a writer had done its work, and a reply
that was meant to lower the size and raised it. Neither fix alone moved the count of zeroes.

## What it costs

- Machines that map one file for writing take turns, at two or three commits a turn. Three machines that raced SQLite
  commits in WAL mode handed the lease over about six times for each. Use it across machines for safety, and not for speed.
- The kernel does not say what a page-in is for. So `sendfile` from a file that is open with `O_RDWR` takes the exclusive lease too.
- A machine that dies with the exclusive lease holds the file up for about 7 s.
- Shortening a file that is open to read, unless to nothing, costs two more commits. So does a hole that ends inside a page.
- A file under the exclusive lease has no read lease, so each `stat` and `read` asks its leader.

## What is left

`raise-behind-cut` remains. A fault can lock the cut page between the reply that lowers the size and its caller's waking.
If another machine's extension is ordered ahead of that page-in, the mount has no bytes to answer with. After 0.1 s it
confirms the notice, and raises the size one round trip later. The simulated kernel shows it. Each cure that we found is worse:

| Cure | Why not |
|---|---|
| Fail the page-in | A fault retries once or twice, and sooner than the cut wakes. Then its program gets `SIGBUS` |
| Raise the size at once | The cut would zero the new bytes, and a store would write those zeroes back |
| Lower a size only with the page's bytes and lease in hand, after confirming | `FIONREAD` and an append's position would be wrong for a moment after every truncation, on every machine that can read the file |

`put-off-cut` is the price of the same cycle. A cut would wait for a locked page, that page for the leader, and the leader
for the notice. So beside a waiting page-in the notice is confirmed first, and the size is lowered one round trip later.
Since then, [no call sees that](appends-wait.md).

A sweep of 3 GiB took 1.7 s, so the servers gave its mount up, and a load showed an old byte after a write had returned.
Dropping the written pages first would have saved only the first write. So a holder of many pages says so, and gets 10 s while
it pings. A read-only credential does not, because it must not be able to stop writers. That was `long-sweep`, until such a mount got [a limit](sweep-time.md).

## The kernel's limits

**A cached page on a paused mount.** A load, a store or a `sendfile` that finds its page sends no request and looks at no
timeout (`filemap_map_pages`, `filemap_splice_read`). A mount whose process is stopped cannot drop the page, and other machines
may wait only 10 s for it. So its programs can see old bytes until it runs again. Their stores cannot be merged with the
other machine's change, because a write-back does not say which bytes were stored. They are reported as lost.

**Direct I/O into a mapping.** Direct I/O pins its buffer's pages. `invalidate_inode_pages2` takes a pinned page out of the
cache, and the bytes then land in a page that belongs to no file. `fuse_file_mmap` calls it for every `mmap` of a direct
file, with no request. `no_mount_can_save_a_read_into_a_page_that_an_mmap_drops` loses the bytes while the mount is paused
throughout. A `write` to the page and a truncation do the same, and a recall has no other way to take a page back.
Files that are not direct lose the bytes at those last two, and have their appends cut at the edges of pages.
The only refusal is of all shared mappings. The mount saves the reads whose buffers `/proc` shows.
An `open`, a `stat` and a file lock no longer drop a page. An unlock does where the mount [fails to flush the file](../bugs/mount/saving-drops-pinned-pages.md).
We took that for a limit too, but `FUSE_NOTIFY_RETRIEVE` reads a page and keeps it. So it is the known issue `unlock-drops-pinned-pages`.

**Zeroes in the page that a truncation cuts.** `sendfile` puts references to cached pages into a pipe, and copies from those
afterwards. `truncate_pagecache` zeroes the rest of the last page in place. So a call that overlaps a truncation can send zeroes
from the new end to the end of that page, on ext4 too. The second load above saw that in 25 of 3.1 million calls, and no other zero.
So can a `copy_file_range` that the kernel makes itself. On ext4, 7,147 of 290,529 such copies of one byte gave a zero.
That did not show that no mount could avoid it, and [ours now does](../bugs/mount/cut-zeroes-a-pipe.md).

**Zeroes after an append.** `filemap_splice_read` takes the old last page, and then reads the size. A thread that found the page
cached has sent no request, so the mount cannot wait for it. If it loses its processor between the two steps for over 1 ms, it
sends the page's padding as far as the new size goes. A preemption, an interrupt or a hypervisor can do that, though we have never seen it. The
only notification that writes into a page raises the size first (`fuse_notify_store`), and no flag keeps `sendfile` from the cache.

**`syncfs` and `sync`.** The kernel starts a FUSE mount's write-backs and does not wait for them, so the call returns even while
the mount is paused. It sends `FUSE_SYNCFS` only if it has offered `FUSE_HAS_SYNCFS`, which protocol 7.47 does for a mount by root.
The mount asks for that, and then commits every store. Linux 7.3 does not offer it, so that path has not been run.
A `fuseblk` mount also gets the request, and [ours now is one](fuseblk.md).
