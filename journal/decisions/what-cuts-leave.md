# Four attempts at what the kernel's edits leave

Status: current. None of the four is in the product.

The kernel changes its pages or its size at moments that the mount does not see. Four bugs remain of that, and each had been set aside by argument alone.
So each got a patch, under a switch in the environment, and a test that looks for what the patch breaks. All counts are from simulated kernels, unless they say otherwise.

## A raise behind a cut

`raise-behind-cut`: a machine shortens a file, stores into it, and lengthens it. It can give up no lease while it has stores and a truncation is unanswered. So another kernel's page-in waits,
that kernel's cut waits for the page-in, and its size cannot rise.

[The attempt](what-cuts-leave-cuts-first.patch) takes the stores away. In a turn's cutting phase, a page that could take one is served only once the other kernels' cuts are over, unless a cut here waits for it.

| The machine that resizes | Before | With the patch |
|---|---|---|
| Stores and resizes on one thread | Fails within 200 seeds | 0 of 200 seeds |
| Stores on a second thread | Fails within 20 seeds | The same |

The second thread's page-in holds up its own machine's cut, so it must be served, and the mount cannot serve a page that takes no store. The patch would cure some programs, and makes
every such fault wait for a round of all mounts, against [the order of waits](../../docs/design/waits.md). We left it out. The test with two threads is now one of the issue's.

## A fault beside a hole

`fault-beside-a-hole`: the kernel zeroes a hole's bytes when the caller wakes, which would undo a store. So a page-in that comes first fails.

[The attempt](what-cuts-leave-old-bytes.patch) reads the hole's old bytes before the commit, and keeps reads waiting until the call has returned. A page-in for which the hole seems to wait gets those old bytes, so any store counts as earlier than the hole.

On a real mount, the issue's test then failed none of its 20 first stores, against 9 without it.

**But it loses data.** If the caller has already passed that page, and is merely slow to return, nothing zeroes the old bytes. A store elsewhere in the page then wrote them back into the hole.
Only the thread's state could tell the two cases apart, and it does not say for which page the thread waits. The bytes of a large hole would not fit in memory either.

Not tried: `vm.page_lock_unfairness=0` should hand the page's lock to the waiting thread after one failed page-in, so that the fault's second try succeeds. It binds the whole machine.

## A cut without a hold

`cut-without-a-hold`, for a truncation with stores: another machine's append waits for the lease, its hold for the append, and the lease for the truncation. So the truncation goes ahead, and the append begins at the old size.

[The attempt](what-cuts-leave-appends-pass.patch) lets an append pass the lease during the holding phase, since the truncation is about to cut its bytes off. The holds then arrive, and the issue's test of positions passes.

**It loses data** if the truncation does not come, as when it fails. The holder's last page still has its padding. A load missed an append that had returned, and a write-back then zeroed that append.
To clip such write-backs would lose the stores that a program has made behind the append. It also does nothing for a write at an offset.

[The rule that cured the other cuts](../bugs/mount/store-beside-a-cut.md) does not reach this bug. It works through the turnstile and the lease, and neither `FIONREAD` nor an append's position passes either.
Of two rivals, one must return while the other's kernel can take no size, so that part has no cure short of failing an `ftruncate`.

## Zeroes behind an append

`zeroes-behind-an-append`: `sendfile` takes the cached last page, and then reads the size. The mount drops that page and waits 1 ms before it raises the size, but hears nothing of a thread that already has the page.

[The attempt](what-cuts-leave-senders.patch) keeps the turnstile shut while a file has had a page-in, and so learns of every sender. A raise then waits until each has been seen to run.

**It passes the simulated test, and harms every program.** The turnstile is one for the whole mount. So any program that runs from the volume, and any mapped file, would make each cached read take [about 150 µs in place of 10](fence.md#what-it-costs).
Every append would also wait for two ticks of each busy sender. And it is a new use of `/proc`.

On a real mount, a real-time thread took the sender's core every 5 to 10 ms for 15 s, and kept it during an append. No zero was sent. But that kernel was started with `preempt=none`, so it cannot switch threads at that point.
