//! Tracks the kernel's copy of each file's size, and keeps that copy from hiding the true size.
//!
//! `lseek`, `sendfile` and others use the kernel's copy, even after the kernel has discarded a reply. And while a thread
//! is extending a file with `truncate` or `fallocate`, Linux 7.3 shows `stat` the smaller of our reply and that copy.
//! Such a call can begin after we have replied, and before the caller of `stat` wakes. Three rules keep the copy large
//! enough:
//!
//! 1. If the kernel may have less than a `stat`, an `lseek` or an `open` has found, we raise its size before we reply.
//! 2. A reply may lower the size again only to a size that was read after that call began.
//! 3. Once it has been lowered, a write must not leave it at a size that the file does not have, and that is below what
//!    such a call was told. The kernel takes the write's end for the size, whatever other machines have done.
//!
//! For the second rule each node has a read-write lock. A `stat` holds the lock shared, from before it reads the size
//! until it replies. A reply that can lower the size holds the lock exclusively, and reads the size again if it must.

use std::ops::RangeBounds;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Instant;

use fuser::INodeNo;
use futures::future::{Either, select};
use parking_lot::Mutex;
use sixfold_fs::Client;
use sixfold_protocol::WallTime;
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::timing::{CALLER_DELAY_MAX, THREAD_POLL, THREAD_WAIT_MAX, TRUNCATION_HOLD_UP_MAX};
use tokio::sync::{OwnedRwLockReadGuard, OwnedRwLockWriteGuard, RwLock};

use super::Pages;
use super::ProcReaders;
use super::ends::Ends;
use super::syscall::Syscall;
use super::waking::{Progress, Waking};
use crate::kernel::Kernel;
use crate::ops::Position;

pub(crate) struct Sizes {
    client: Client,
    files: Mutex<HashMap<INodeNo, Told>>,
    pages: Arc<Pages>,
    kernel: Arc<dyn Kernel>,
    proc: ProcReaders,
}

/// The kernel discards a reply that has raced with another, so it may have any size that it was told.
#[derive(Default)]
struct Told {
    /// A lower bound on the kernel's size, which only a raise increases.
    least: u64,
    /// Another lower bound, which only this machine's writes increase.
    least_written: u64,
    /// An upper bound on the kernel's size.
    most: u64,
    /// The size that was last given to the kernel, or a write's end if larger. It is never more than the file has had.
    latest: u64,
    /// The kernel's size, if it has taken every reply. The kernel may zero a page beyond its size, so while programs can
    /// store into the file, a rise counts only once it has happened, or while `zeroer` stands in for the old size.
    likely: u64,
    /// When `likely` last rose, or was set exactly.
    risen_at: Option<Instant>,
    /// The last setter that has changed the kernel's size, until it has surely finished.
    zeroer: Option<Arc<Zeroer>>,
    /// The thread whose `GETATTR` found `latest`, unless anything has been noted since.
    reader: Option<u32>,
    /// The most that a `GETATTR` has found since the kernel was last told of less.
    shown: u64,
    /// The most that an earlier `GETATTR` has found, and when the kernel was last told of less.
    undercut: Option<(u64, Instant)>,
    /// When the kernel last got a reply that it cannot discard. It discards the replies to all earlier requests.
    exact_at: Option<Instant>,
    /// When a reply last told of less than `least` or `goal`.
    lowered_at: Option<Instant>,
    /// The most that any raise is trying for.
    goal: u64,
    ends: Ends,
    setter: Option<Setter>,
    /// The thread whose write was answered last. On waking, it takes the kernel's size up to `size`.
    writer: Option<Setter>,
    /// The setter's reply may be below the size that the kernel had.
    setter_lowers: bool,
    /// A `SETATTR` has arrived, and has not been answered.
    is_being_set: bool,
    raises_under_way: usize,
    /// Lives while a read keeps its pages locked until the kernel's size has been lowered.
    lowering: Weak<()>,
    /// The size after another machine's change, if one has been followed since the last write arrived.
    followed: Option<u64>,
    /// The mtime with which this machine has last left the file empty.
    left_empty_at: Option<WallTime>,
    lock: Arc<RwLock<()>>,
    times_shared: u64,
}

/// The thread whose `SETATTR` was answered last. On waking, it sets the kernel's size to `size`, whatever has happened since.
#[derive(Clone, Copy)]
struct Setter {
    thread: u32,
    size: u64,
    answered_at: Instant,
}

/// A setter that has the kernel zero a cached page beyond an offset.
struct Zeroer {
    setter: Setter,
    from: u64,
    /// The call behind its request, unless `/proc` hides that. Almost any call can send a `SETATTR`.
    call: Option<Syscall>,
}

/// A task replies before any other task runs, so it need only keep the guard until it returns.
#[expect(dead_code, reason = "the guards are there to be dropped")]
pub(super) enum Guard {
    Shared(OwnedRwLockReadGuard<()>),
    Exclusive(OwnedRwLockWriteGuard<()>),
}

/// Lives as long as a `SETATTR` is unanswered.
pub(super) struct Setattr<'a>(&'a Sizes, INodeNo);

impl Drop for Setattr<'_> {
    fn drop(&mut self) {
        self.0.with(self.1, |told| told.is_being_set = false);
    }
}

impl Sizes {
    pub(crate) fn new(client: Client, pages: Arc<Pages>, kernel: Arc<dyn Kernel>, proc: ProcReaders) -> Self {
        Self { client, files: Mutex::default(), pages, kernel, proc }
    }

    /// Must come before the kernel is told `size`, in reply to a request that arrived at `began`.
    pub(super) fn note(&self, node: INodeNo, size: u64, began: Instant) {
        let mut files = self.files.lock();
        let told = files.entry(node).or_insert_with(|| Told::new(size));
        told.note(size);
        let may_be_taken = told.risen_at.is_none_or(|at| at <= began);
        let lowers = may_be_taken && size < told.likely;
        if lowers || may_be_taken && !self.pages.need_raises(node) {
            told.likely = size;
        }
        // A reply that lowers the size cuts even the pages that were read while its request was under way.
        self.pages.note_size(node, size, if lowers { Instant::now() } else { began });
        if told.exact_at.is_none_or(|at| at <= began) {
            told.most = told.most.max(size);
        }
    }

    /// Notes the size in a reply that the kernel cannot discard.
    pub(super) fn note_exact(&self, node: INodeNo, size: u64) {
        self.with(node, |told| {
            (told.most, told.exact_at, told.ends) = (size, Some(Instant::now()), Ends::default());
            told.ends.note_told(size);
            (told.likely, told.risen_at) = (size, told.exact_at);
        });
    }

    /// Notes that the kernel may cut its size down to `end`, where a read for the page cache has stopped short.
    ///
    /// `end` must not become `latest`, which a lookup repeats to the kernel. A read that begins beyond the end of the
    /// file stops at its own offset, and a slow read may have been overtaken by a reply with a newer size.
    pub(super) fn note_end(&self, node: INodeNo, end: u64) {
        self.with(node, |told| told.lower_bounds(end));
    }

    /// Notes that the kernel has, or is about to have, at least this size.
    pub(super) fn note_rise(&self, node: INodeNo, size: u64) {
        self.with(node, |told| (told.likely, told.risen_at) = (told.likely.max(size), Some(Instant::now())));
    }

    /// The offset from which a `SETATTR` that has been answered may yet zero `data`, which is being read into the page cache
    /// at `offset`. Linux 7.3 zeroes the pages from the lesser of the old size and the new on, as it comes to lock them.
    ///
    /// The setter has the inode's lock until it has finished. `is_locked` tries for that lock, where `/proc` hides the
    /// setter, or cannot tell one that has gone on from one that is still freeing pages.
    pub(super) async fn zeroed_from<F: Future<Output = bool>>(
        &self,
        Position { node, offset, .. }: Position,
        data: &[u8],
        reader: u32,
        is_locked: impl Fn() -> F,
    ) -> Option<u64> {
        loop {
            let zeroer = self.with(node, |told| told.zeroer.clone())??;
            let is_it = |other: &mut Arc<Zeroer>| Arc::ptr_eq(other, &zeroer);
            data.get(zeroer.from.saturating_sub(offset) as usize..)?.iter().find(|&&byte| byte != 0)?;
            let may_be_at_work = (reader == 0 || reader != zeroer.setter.thread)
                && match self.is_waiting(&zeroer).await {
                    Some(is_waiting) => is_waiting,
                    None => self.pages.may_have_stores(node) && is_locked().await,
                };
            if may_be_at_work && self.with(node, |told| told.zeroer.as_mut().is_some_and(is_it))? {
                return Some(zeroer.from);
            }
            self.with(node, |told| told.zeroer.take_if(is_it));
        }
    }

    /// Whether a truncation that has been answered is seen to wait for a page. Until it returns, the kernel takes no other size.
    pub(super) async fn is_setter_held_up(&self, node: INodeNo) -> bool {
        let Some(zeroer) = self.with(node, |told| told.zeroer.clone()).flatten() else { return false };
        zeroer.call.is_some() && self.is_waiting(&zeroer).await == Some(true)
    }

    /// Whether a setter is waiting within its call or has left it, unless `/proc` shows neither.
    async fn is_waiting(&self, Zeroer { setter, call, .. }: &Zeroer) -> Option<bool> {
        if setter.thread == 0 {
            return None;
        }
        match self.watch(*setter, || true).await {
            Progress::Finished => Some(false),
            Progress::Blocked if call.is_none() => Some(true),
            Progress::Blocked => Some(Some(Syscall::of(setter.thread, &self.client).await?) == *call),
            Progress::Busy | Progress::Runnable | Progress::Unknown => None,
        }
    }

    pub(super) fn likely(&self, node: INodeNo) -> Option<u64> {
        self.with(node, |told| told.likely)
    }

    /// The kernel's size once it has the reply to a read for the page cache, which may stop short at some `end`.
    pub(super) fn likely_after_read(&self, node: INodeNo, end: Option<u64>) -> Option<u64> {
        self.with(node, |told| {
            told.likely = told.likely.min(end.unwrap_or(u64::MAX));
            told.likely
        })
    }

    /// Notes a size that the kernel takes if its own is smaller.
    pub(super) fn note_growth(&self, node: INodeNo, end: u64) {
        self.with(node, |told| told.grow(end));
    }

    /// Notes a finished write that stops at `end`, or at `kernel_end` by the offset that the kernel sent.
    pub(super) fn note_written(&self, node: INodeNo, end: u64, kernel_end: u64) {
        self.with(node, |told| {
            told.grow(end.min(kernel_end));
            told.most = told.most.max(kernel_end);
            told.least_written = told.least_written.max(kernel_end);
            told.ends.note_written(kernel_end);
        });
    }

    /// Notes a size that the file may never have had, and that the kernel is about to be raised to.
    pub(super) fn note_excess(&self, node: INodeNo, size: u64) {
        self.with(node, |told| told.most = told.most.max(size));
    }

    pub(super) fn with_ends<R>(&self, node: INodeNo, work: impl FnOnce(&mut Ends) -> R) -> Option<R> {
        self.with(node, |told| work(&mut told.ends))
    }

    /// Notes that the size last told came from a thread's `GETATTR`.
    pub(super) fn note_reader(&self, node: INodeNo, thread: u32) {
        self.with(node, |told| (told.reader, told.shown) = (Some(thread), told.shown.max(told.latest)));
    }

    /// If a write that stops at `kernel_end` may set the kernel's size, and a caller of `stat` that may not have woken yet
    /// was told of more: the most that such a caller was told.
    pub(super) fn shown_above(&self, node: INodeNo, kernel_end: u64) -> Option<u64> {
        self.with(node, |told| {
            let may_grow = told.least.max(told.least_written) < kernel_end;
            told.undercut().filter(|&shown| may_grow && kernel_end < shown)
        })?
    }

    /// The size from a thread's last `GETATTR`, if this machine has learned nothing newer. It is given only once.
    pub(super) fn take_if_read_by(&self, node: INodeNo, thread: u32) -> Option<u64> {
        self.with(node, |told| told.reader.take_if(|reader| *reader == thread).map(|_| told.latest))?
    }

    pub(super) fn note_followed(&self, node: INodeNo, size: u64) {
        self.with(node, |told| (told.followed, told.reader) = (Some(size), None));
    }

    /// Whether another machine may have cut off a write that stops at `kernel_end`, and that has yet to be answered.
    pub(super) fn may_be_cut_off(&self, node: INodeNo, kernel_end: u64) -> bool {
        self.with(node, |told| told.followed.take()).flatten().is_some_and(|size| size < kernel_end)
    }

    pub(super) fn note_left_empty(&self, node: INodeNo, mtime: WallTime) {
        self.with(node, |told| told.left_empty_at = Some(mtime));
    }

    pub(super) fn left_empty_at(&self, node: INodeNo) -> Option<WallTime> {
        self.with(node, |told| told.left_empty_at)?
    }

    pub(super) fn latest(&self, node: INodeNo) -> Option<u64> {
        self.with(node, |told| told.latest)
    }

    /// Has raises give way for as long as the result lives. A raise waits for the caller's pages, and keeps meanwhile the lock
    /// without which no reply may lower the size.
    pub(super) fn await_lowering(&self, node: INodeNo) -> Option<Arc<()>> {
        self.with(node, |told| {
            let lowering = told.lowering.upgrade().unwrap_or_default();
            told.lowering = Arc::downgrade(&lowering);
            lowering
        })
    }

    pub(super) fn is_lowering_awaited(&self, node: INodeNo) -> bool {
        self.with(node, |told| told.lowering.strong_count() > 0) == Some(true)
    }

    /// The request has the inode's lock, so the last setter and the last writer have finished.
    pub(super) fn begin_setattr(&self, node: INodeNo) -> Setattr<'_> {
        self.with(node, |told| {
            (told.is_being_set, told.setter, told.zeroer, told.writer) = (true, None, None, None)
        });
        Setattr(self, node)
    }

    /// Must come just before a `SETATTR` is answered with `size`, under the exclusive lock.
    pub(super) fn note_setter(&self, node: INodeNo, thread: u32, size: u64) {
        let setter = Setter { thread, size, answered_at: Instant::now() };
        self.with(node, |told| {
            (told.setter, told.setter_lowers) = (Some(setter), told.most > size);
            let zeroer = || Zeroer { setter, from: size.min(told.likely), call: Syscall::at_once(thread) };
            told.zeroer = (size != told.likely || size != told.most).then(zeroer).map(Arc::new);
        });
    }

    /// Must come just before a write that stops at `kernel_end` is answered.
    pub(super) fn note_writer(&self, node: INodeNo, thread: u32, kernel_end: u64) {
        let writer = Some(Setter { thread, size: kernel_end, answered_at: Instant::now() });
        self.with(node, |told| told.writer = writer);
    }

    /// Notes that a call which has the inode's lock is waiting for the mount, so that no setter can be at work.
    pub(super) fn note_lock_holder(&self, node: INodeNo) {
        self.with(node, |told| told.zeroer = None);
    }

    /// Notes a program's write, copy, allocation or `lseek`. Those need the inode's lock, so the last setter has finished. A write-back
    /// needs no such lock, and proves nothing.
    pub(super) fn note_next_request(&self, node: INodeNo) {
        self.with(node, |told| {
            (told.setter, told.zeroer, told.writer, told.followed) = (None, None, None, None)
        });
    }

    pub(crate) fn forget(&self, node: INodeNo) {
        self.files.lock().remove(&node);
    }

    /// Whether a reply to a request that arrived at `began` could take the kernel below a size that it has had since.
    pub(super) fn would_lower(&self, node: INodeNo, size: u64, began: Instant) -> bool {
        self.with(node, |told| size < told.least || told.lowered_at > Some(began)) == Some(true)
    }

    pub(super) fn may_be_below(&self, node: INodeNo, size: u64) -> bool {
        self.with(node, |told| told.least < size) == Some(true)
    }

    pub(crate) fn is_surely_inside(&self, node: INodeNo, offset: u64) -> bool {
        self.with(node, |told| offset < told.least_written) == Some(true)
    }

    /// The largest size that the kernel can have.
    pub(super) fn max(&self, node: INodeNo) -> u64 {
        self.with(node, |told| told.most).unwrap_or(0)
    }

    /// A count that changes whenever the lock is granted shared.
    pub(super) fn times_shared(&self, node: INodeNo) -> Option<u64> {
        self.with(node, |told| told.times_shared)
    }

    pub(super) async fn lock_shared(&self, node: INodeNo) -> Option<Guard> {
        let guard = Guard::Shared(self.with(node, |told| told.lock.clone())?.read_owned().await);
        self.with(node, |told| told.times_shared += 1);
        Some(guard)
    }

    pub(super) async fn lock_exclusive(&self, node: INodeNo) -> Option<Guard> {
        Some(Guard::Exclusive(self.with(node, |told| told.lock.clone())?.write_owned().await))
    }

    /// Makes the kernel's size at least `size`. The caller must hold the lock, which keeps further setters away.
    ///
    /// The kernel drops its pages when it sees a new size, and so does this.
    pub(super) async fn raise(&self, node: INodeNo, size: u64) {
        self.raise_and_drop(node, size, 0).await;
    }

    /// Must come before the reply to a write, copy or allocation that takes the kernel's size up to `size`.
    ///
    /// The kernel would extend its size only when the caller wakes. A write-back that began before that moment, and was sent
    /// after it, would carry the zeroes that the kernel puts beyond the old size, and they would pass for stores.
    pub(super) async fn extend(&self, node: INodeNo, size: u64) {
        match self.with(node, |told| told.likely) {
            Some(old_size) if old_size < size && self.pages.may_have_stores(node) => {
                self.raise_and_drop(node, size, old_size).await;
            }
            _ => {
                self.pages.drop_tail(node, size).await;
                self.note_rise(node, size);
            }
        }
    }

    async fn raise_and_drop(&self, node: INodeNo, size: u64, drop_from: u64) {
        if size == 0 {
            return;
        }
        if self.with(node, |told| told.setter).flatten().is_some_and(|setter| setter.size < size) {
            self.wait_for_setter(node).await;
        }
        let Some(lowered_at) = self.with(node, |told| told.begin_raise(size)) else { return };
        self.with(node, |told| told.raises_under_way += 1);
        let has_finished = self.notify_raise(node, size, drop_from).await;
        self.with(node, |told| told.raises_under_way = told.raises_under_way.saturating_sub(1));
        if has_finished {
            self.with(node, |told| told.end_raise(size, lowered_at));
        }
    }

    async fn notify_raise(&self, node: INodeNo, size: u64, drop_from: u64) -> bool {
        self.pages.drop_tail(node, size).await;
        let mut raising = pin!(async {
            self.kernel.raise(node, size).await;
            self.note_rise(node, size);
            // This comes last, because a page whose read began any earlier has a twin that allows for the old size.
            self.kernel.drop_pages(node, drop_from..u64::MAX).await;
        });
        let began = Instant::now();
        while let Either::Right(_) =
            select(&mut raising, pin!(self.client.sleep(TRUNCATION_HOLD_UP_MAX))).await
        {
            // The raise may be waiting for a page, the page for a setter, and the setter for our lock.
            let is_overdue = began.elapsed() >= THREAD_WAIT_MAX || self.pages.are_write_backs_held(node);
            let holds_up_setter = is_overdue && self.with(node, |told| told.is_being_set) != Some(false);
            if holds_up_setter || self.is_lowering_awaited(node) {
                // The kernel has taken the size ahead of that wait, and so will see no reason to drop its pages.
                self.pages.drop_later(node, drop_from..u64::MAX);
                return false;
            }
        }
        true
    }

    /// Waits until the kernel has taken the size from a truncation on this machine, if one is under way. A raise ends the
    /// wait, because the truncation waits for the raise, and the raise for the caller's page.
    pub(super) async fn wait_for_truncation(&self, node: INodeNo) {
        while self.with(node, |told| told.is_being_set && told.raises_under_way == 0) == Some(true) {
            self.client.sleep(THREAD_POLL).await;
        }
        if self.with(node, |told| told.setter_lowers) == Some(true) {
            self.wait_for_setter(node).await;
        }
    }

    /// Must come before a reply lowers the kernel's size to `size`. A writer that woke after that could break the third rule.
    pub(super) async fn wait_for_writer(&self, node: INodeNo, size: u64) {
        let harmful =
            self.with(node, |told| size.saturating_add(1)..told.shown.max(told.undercut().unwrap_or(0)));
        self.wait_for_thread(node, |told| &mut told.writer, harmful.unwrap_or_default()).await;
    }

    async fn wait_for_setter(&self, node: INodeNo) {
        self.wait_for_thread(node, |told| &mut told.setter, ..).await;
    }

    /// Waits while `slot` has a thread that may yet give the kernel one of these `sizes`.
    async fn wait_for_thread(
        &self,
        node: INodeNo,
        slot: fn(&mut Told) -> &mut Option<Setter>,
        sizes: impl RangeBounds<u64>,
    ) {
        while let Some(setter) =
            self.with(node, |told| slot(told).filter(|it| sizes.contains(&it.size))).flatten()
        {
            // Another thread may be answered meanwhile.
            let is_it = |other: &mut Setter| other.answered_at == setter.answered_at;
            self.watch(setter, || {
                self.with(node, |told| slot(told).as_mut().is_some_and(is_it)) == Some(true)
            })
            .await;
            self.with(node, |told| slot(told).take_if(is_it));
        }
    }

    /// Waits until a setter has got as far as it can without us, for as long as that matters.
    async fn watch(&self, setter: Setter, matters: impl Fn() -> bool) -> Progress {
        let mut waking = Waking::default();
        while matters() {
            match self.proc.progress(setter.thread, &mut waking).await {
                Progress::Unknown if setter.answered_at.elapsed() < THREAD_WAIT_MAX => {}
                // The setter needs nothing from the mount, so this wait needs no limit.
                Progress::Runnable => {}
                progress => return progress,
            }
            self.client.sleep(THREAD_POLL).await;
        }
        Progress::Finished
    }

    fn with<R>(&self, node: INodeNo, work: impl FnOnce(&mut Told) -> R) -> Option<R> {
        self.files.lock().get_mut(&node).map(work)
    }
}

impl Told {
    fn new(size: u64) -> Self {
        Self { least: size, least_written: size, latest: size, likely: size, ..Self::default() }
    }

    fn grow(&mut self, end: u64) {
        (self.most, self.latest, self.reader) = (self.most.max(end), self.latest.max(end), None);
    }

    fn note(&mut self, size: u64) {
        self.latest = size;
        self.lower_bounds(size);
    }

    fn lower_bounds(&mut self, size: u64) {
        self.reader = None;
        self.ends.note_told(size);
        self.least_written = self.least_written.min(size);
        if size < self.shown {
            self.undercut = Some((self.shown.max(self.undercut().unwrap_or(0)), Instant::now()));
            self.shown = size;
        }
        if size < self.least.max(self.goal) {
            (self.least, self.goal, self.lowered_at) = (self.least.min(size), 0, Some(Instant::now()));
        }
    }

    fn undercut(&self) -> Option<u64> {
        self.undercut.filter(|(_, at)| at.elapsed() < CALLER_DELAY_MAX).map(|(shown, _)| shown)
    }

    /// Returns what `end_raise` will need.
    fn begin_raise(&mut self, size: u64) -> Option<Instant> {
        self.goal = self.goal.max(size);
        self.ends.note_told(size);
        self.lowered_at
    }

    fn end_raise(&mut self, size: u64, lowered_at: Option<Instant>) {
        self.ends.note_told(size);
        if self.lowered_at == lowered_at {
            self.ends.note_raised(size, Instant::now());
            self.least = self.least.max(size);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_raise_makes_sure_that_the_kernel_has_a_larger_size() {
        let mut told = Told::new(10);
        told.note(20);
        assert_eq!(told.least, 10);
        let lowered_at = told.begin_raise(20);
        told.end_raise(20, lowered_at);
        assert_eq!(told.least, 20);
    }

    #[test]
    fn a_smaller_size_told_during_a_raise_outlasts_it() {
        let mut told = Told::new(10);
        let lowered_at = told.begin_raise(20);
        told.note(15);
        told.end_raise(20, lowered_at);
        assert_eq!(told.least, 10);
    }
}
