//! Moves the kernel's copy of a size to its goal. Nothing else does, but for the machine's own changes.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use fuser::INodeNo;
use futures::channel::oneshot;
use futures::future::{Either, select};
use sixfold_fs::LogError;
use sixfold_fs::inode::Kind;
use sixfold_protocol::InodeId;

use super::NodeCopy;
use super::size::Step;
use crate::kernel::Goal;
use crate::mount::Mount;
use crate::ops::Position;
use crate::quirks::{Progress, Waking};

/// A raise or a refresh that takes this long may be waiting for a page, after the kernel has taken the size.
const LOOK_AFTER: Duration = Duration::from_millis(2);
/// How long a page-in waits for the size. A caller that is about to set a false one may be waiting for its pages.
pub(super) const FIT_MAX: Duration = Duration::from_millis(50);
/// How long any other call waits before it fails. Only a kernel thread that gets no processor takes so long.
pub(super) const RESIZE_MAX: Duration = Duration::from_secs(10);

/// Who takes the kernel's size up to the end of a change.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Extender {
    /// The thread that made the change, when it wakes.
    Caller,
    /// The mount, by a raise. Until the caller of `fallocate` wakes, Linux 7.3 shows `stat` no more than its
    /// own size, although another machine may have finished a write up to the same end.
    Mount,
}

impl Mount {
    /// Gives nothing if the kernel does not have the node.
    pub(crate) fn with_copy<T>(&self, node: INodeNo, work: impl FnOnce(&mut NodeCopy) -> T) -> Option<T> {
        self.nodes.with(node, |record| record.copy.as_deref_mut().map(work))?
    }

    /// Makes a change, and takes whichever step it calls for.
    pub(super) fn change_copy<T>(
        self: &Arc<Self>,
        node: INodeNo,
        work: impl FnOnce(&mut NodeCopy) -> T,
    ) -> Option<T> {
        let (result, hold, watches_turn, next, seeks_lease, waiters) = self.with_copy(node, |copy| {
            let result = work(copy);
            copy.follow_lag(self);
            (
                result,
                copy.follow_hold(),
                copy.follow_turn(),
                copy.begin_step(),
                copy.follow_cut_lease(),
                std::mem::take(&mut copy.waiters),
            )
        })?;
        drop(waiters);
        if let Some(goal) = hold {
            self.client.spawn(self.clone().seek_hold(node, goal));
        }
        if watches_turn && !self.client.is_read_only() {
            self.client.spawn(self.clone().watch_turn(node));
        }
        if seeks_lease {
            self.client.spawn(self.clone().cut_under_lease(node));
        }
        match next {
            Some((Step::AwaitCaller, callers)) => self.client.spawn(self.clone().pass_caller(node, callers)),
            Some((step, ..)) => {
                self.kernel.void_replies(node);
                self.client.spawn(self.clone().take_step(node, step));
            }
            None => {}
        }
        Some(result)
    }

    /// Waits until a node's copy `is_ready`, or the kernel has forgotten the node.
    pub(super) async fn until_copy(self: &Arc<Self>, node: INodeNo, is_ready: impl Fn(&NodeCopy) -> bool) {
        if self.with_copy(node, |copy| is_ready(copy) && copy.next_step().is_none()) != Some(false) {
            return;
        }
        self.change_copy(node, |_| ());
        loop {
            let (waiter, changed) = oneshot::channel();
            let must_wait = self.with_copy(node, |copy| {
                let must_wait = !is_ready(copy);
                if must_wait {
                    copy.waiters.push(waiter);
                }
                must_wait
            });
            if must_wait != Some(true) {
                return;
            }
            _ = changed.await;
        }
    }

    /// The same for up to `limit`. Returns whether the copy is ready.
    pub(super) async fn await_copy(
        self: &Arc<Self>,
        node: INodeNo,
        limit: Duration,
        is_ready: impl Fn(&NodeCopy) -> bool,
    ) -> bool {
        let (ready, timer) = (pin!(self.until_copy(node, is_ready)), pin!(self.sleep_while_running(limit)));
        matches!(select(ready, timer).await, Either::Left(_))
    }

    /// The same for a call that would go wrong without that copy, and so fails if the wait runs out.
    pub(super) async fn need_copy(
        self: &Arc<Self>,
        node: INodeNo,
        is_ready: impl Fn(&NodeCopy) -> bool,
    ) -> sixfold_fs::Result<()> {
        if self.await_copy(node, RESIZE_MAX, is_ready).await { Ok(()) } else { Err(self.stuck_copy(node)) }
    }

    /// Waits until the kernel's size is the goal.
    pub(super) async fn await_goal(self: &Arc<Self>, node: INodeNo) -> sixfold_fs::Result<()> {
        self.need_copy(node, NodeCopy::is_settled).await?;
        let has_failed = self.with_copy(node, |copy| copy.size.has_given_up() && !copy.size.is(copy.goal()));
        if has_failed == Some(true) { Err(self.stuck_copy(node)) } else { Ok(()) }
    }

    pub(super) fn stuck_copy(&self, node: INodeNo) -> sixfold_fs::Error {
        let inode = self.nodes.inode(node);
        tracing::error!("the kernel does not take the attributes of {:?}", self.handles.path(inode));
        LogError::Stalled(inode).into()
    }

    async fn take_step(self: Arc<Self>, node: INodeNo, step: Step) {
        let (inode, this, (report, mut reported)) =
            (self.nodes.inode(node), self.clone(), oneshot::channel());
        let raiser = Arc::new(AtomicU32::new(0));
        let own_raiser = raiser.clone();
        self.client.spawn(async move {
            if let Step::Raise(size) = step {
                this.kernel.raise(node, size, own_raiser).await;
                _ = report.send(Some(size));
                return;
            }
            let goal = if step == Step::Lower { Goal::Size } else { Goal::Look };
            _ = report.send(this.refresh(inode, node, goal).await.map(|copy| copy.size));
            if step == Step::Lower {
                this.end_cut(node).await;
            }
        });
        if matches!(step, Step::Raise(_)) && !self.may_have_pages(node) {
            // Only a page can hold a raise up. The kernel may be slow to ask for one that it has locked.
            let paging = pin!(self.until_copy(node, |copy| !copy.locked_pages.is_empty()));
            let slow = pin!(self.client.sleep(FIT_MAX));
            if let Either::Left((Ok(seen), _)) = select(&mut reported, select(paging, slow)).await {
                self.change_copy(node, end_step(seen));
                return;
            }
        }
        let mut pause = LOOK_AFTER;
        let seen = loop {
            if let Either::Left((seen, _)) = select(&mut reported, pin!(self.client.sleep(pause))).await {
                break seen.ok().flatten();
            }
            match (step, select(&mut reported, pin!(self.refresh(inode, node, Goal::Look))).await) {
                (_, Either::Left((seen, _))) => break seen.ok().flatten(),
                (Step::Raise(size), Either::Right((Some(seen), _))) if seen.size >= size => {
                    // A writer may have set that size. A raise that was left to run late could undo a truncation.
                    let raiser = raiser.load(Ordering::Relaxed);
                    if raiser != 0
                        && self.proc.progress(raiser, &mut Waking::default()).await != Progress::Runnable
                    {
                        break Some(size);
                    }
                }
                (Step::Lower, Either::Right((Some(seen), _)))
                    if self.with_copy(node, |copy| copy.size.shows_lowering(seen.size)) == Some(true) =>
                {
                    break Some(seen.size);
                }
                _ => pause = FIT_MAX.min(2 * pause),
            }
        };
        if seen.is_none() {
            self.client.sleep(LOOK_AFTER).await;
        }
        self.change_copy(node, end_step(seen));
    }

    /// Waits until the inode's lock has been free. No call can be using an earlier size after that.
    async fn pass_caller(self: Arc<Self>, node: INodeNo, callers: u64) {
        // Another step may be taken meanwhile.
        self.change_copy(node, |_| ());
        let began = Instant::now();
        select(self.kernel.barrier(node), pin!(self.watch_caller(node))).await;
        self.with_copy(node, |copy| {
            copy.has_barrier = false;
            copy.size.ends.forget_before(began);
        });
        self.note_unlocked(node, Some(callers));
    }

    /// A barrier may be behind a call that waits for the size, or for a page or a notice that does. Only
    /// `/proc` can then show that the last caller has woken. This never returns.
    async fn watch_caller(self: &Arc<Self>, node: INodeNo) {
        let (mut pause, mut watched, mut waking) = (LOOK_AFTER, None, Waking::default());
        loop {
            self.client.sleep(pause).await;
            // A write that waits for its process's memory has sent nothing.
            let is_slow = pause == FIT_MAX;
            let last = |copy: &mut NodeCopy| {
                Some((copy.size.callers, copy.size.answered?))
                    .filter(|_| is_slow || !copy.locked_pages.is_empty() || copy.locked_calls > 0)
            };
            pause = FIT_MAX.min(2 * pause);
            let Some(caller) = self.with_copy(node, last).flatten() else { continue };
            let is_cutting =
                |copy: &mut NodeCopy| copy.size.truncator == Some(caller.0) && copy.size.is_cutting();
            if self.with_copy(node, is_cutting) == Some(true) && self.has_truncation_returned(node).await {
                continue;
            }
            if watched.replace(caller) != Some(caller) {
                waking = Waking::default();
            }
            let locked = || self.with_copy(node, |copy| copy.page_ins_answered);
            let (before, progress) = (locked(), self.proc.progress(caller.1, &mut waking).await);
            if !matches!(progress, Progress::Runnable | Progress::Unknown)
                && locked() == before
                && self.with_copy(node, last) == Some(Some(caller))
            {
                self.change_copy(node, |copy| copy.size.note_woken(progress == Progress::Blocked));
            }
        }
    }

    /// For the last truncation that has been answered. Any later caller is left in doubt.
    pub(crate) async fn has_truncation_returned(self: &Arc<Self>, node: INodeNo) -> bool {
        let caller = self.with_copy(node, |copy| copy.size.truncator);
        let has_returned = self.refresh(self.nodes.inode(node), node, Goal::Probe).await.is_some();
        if let Some(Some(callers)) = caller.filter(|_| has_returned) {
            self.note_unlocked(node, Some(callers));
        }
        has_returned
    }

    /// Notes a request whose caller has the inode's lock, or has had it since the last was answered.
    /// This must be called in the order of the kernel's requests.
    pub(crate) fn note_lock_holder(self: &Arc<Self>, node: INodeNo) {
        self.note_unlocked(node, None);
    }

    fn note_unlocked(self: &Arc<Self>, node: INodeNo, callers: Option<u64>) {
        let has_cut_page = self.change_copy(node, |copy| {
            copy.size.note_unlocked(callers.unwrap_or(copy.size.callers));
            copy.size.cuts += u32::from(copy.has_cut_page);
            copy.has_cut_page
        });
        if has_cut_page == Some(true) {
            let this = self.clone();
            self.client.spawn(async move { this.end_cut(node).await });
        }
    }

    /// Must come before the answer to a write, copy or allocation that `began` then, and stops at `end`.
    ///
    /// The kernel takes its size up to `kernel_end`, which it reckons from the offset that it sent. If that has
    /// raced with another machine's change, the file has never had such a size.
    pub(crate) async fn note_written(
        self: &Arc<Self>,
        to: Position,
        end: u64,
        kernel_end: u64,
        began: Instant,
        thread: u32,
        extender: Extender,
    ) {
        let Position { inode, node, .. } = to;
        // A cut that came after the caller had raised the size would zero these very bytes.
        let clear_the_way = || async {
            self.await_cut(node).await;
            self.drop_tail(node, end.max(kernel_end)).await;
        };
        clear_the_way().await;
        let is_known = self.with_copy(node, |copy| copy.learn_from_write(end, began) && end >= kernel_end)
            != Some(false);
        if !is_known {
            // The read may wait for a notice of a smaller size, which a noted writer would hold up.
            self.read_again(inode, node).await;
        }
        clear_the_way().await;
        self.with_copy(node, |copy| {
            copy.size.note_writer(kernel_end);
            if extender == Extender::Mount {
                copy.size.overtake_writer();
            }
        });
        let may_exceed = end < kernel_end && !self.may_have_pages(node);
        self.change_copy(node, |copy| {
            if may_exceed && (copy.goal()..copy.shown()).contains(&kernel_end) {
                // The size will be false in any case, and this one hides nothing from a `stat`.
                copy.excess = Some(copy.shown());
            }
        });
        let is_ready = |it: &NodeCopy| it.size.least >= it.goal() && !it.size.is_moving();
        if !self.await_copy(node, FIT_MAX, is_ready).await {
            self.until_copy(node, |it| is_ready(it) || it.is_cut_behind_page()).await;
            self.fall_behind(node);
        }
        self.with_copy(node, |copy| copy.size.answered = Some(thread));
    }

    pub(super) async fn read_again(&self, inode: InodeId, node: INodeNo) {
        let began = Instant::now();
        if let Ok(attrs) = self.client.stat(inode).await {
            self.with_copy(node, |copy| copy.learn(&attrs, began));
        }
    }
}

impl NodeCopy {
    /// Whether the kernel's size is the goal, or is too large and cannot be lowered.
    pub(super) fn is_settled(&self) -> bool {
        self.size.is(self.goal()) || self.size.has_given_up() && self.size.least >= self.goal()
    }

    /// The step that the size calls for, whether or not it is allowed yet.
    pub(super) fn due_step(&self) -> Option<Step> {
        // The kernel takes no permissions from a reply while its size is in doubt.
        let matters = self.opens.all > 0 || !self.permissions.is_sure && self.size.least < self.size.most;
        self.size.next_step(self.goal(), matters, self.page_ins > 0)
    }

    fn next_step(&self) -> Option<Step> {
        if self.attrs.kind != Kind::File {
            return None;
        }
        let is_allowed = |step: &Step| match step {
            Step::AwaitCaller => !self.has_barrier,
            Step::Raise(_) => self.recalls == 0,
            Step::Lower => self.may_cut(),
            Step::Look => true,
        };
        self.due_step().into_iter().chain(self.has_old_ends().then_some(Step::AwaitCaller)).find(is_allowed)
    }

    /// Whether a notice has left a write or a truncation at an earlier size [in doubt](super::intentions).
    pub(super) fn has_old_ends(&self) -> bool {
        self.heeding > 0 && self.opens.writers > 0 && self.locked_calls == 0 && self.size.ends.has_outgrown()
    }

    /// Also gives how many callers have been answered.
    fn begin_step(&mut self) -> Option<(Step, u64)> {
        let excess = self.excess.take().filter(|_| !self.size.is_moving() && !self.size.is_cutting());
        let step = excess.map(Step::Raise).or_else(|| self.next_step())?;
        match step {
            Step::AwaitCaller => self.has_barrier = true,
            _ => self.size.begin(step),
        }
        if step == Step::Lower {
            self.size.cuts += 1;
            self.size.note_told(self.goal());
        }
        Some((step, self.size.callers))
    }
}

fn end_step(seen: Option<u64>) -> impl FnOnce(&mut NodeCopy) {
    move |copy| copy.size.end(seen)
}
