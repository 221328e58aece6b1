//! Keeps the kernel's own idea of a file's size from hiding the true one.
//!
//! The kernel discards an answer that has raced with a write, and `lseek`, `sendfile` and others then go by the size
//! that it had. And while a thread is extending a file with `truncate` or `fallocate`, Linux 7.3 shows `stat` the smaller
//! of our answer and that size. Such a call can begin after we have answered, and before the caller wakes.
//! Two rules make the kernel's size large enough:
//!
//! 1. If the kernel may have less than a `stat`, an `lseek` or an `open` has found, we **raise** its size before we answer.
//! 2. An answer may lower it again only to a size that was looked at after that call began.
//!
//! For the second, answers take **turns**. A `stat` shares one, from before its look until it is answered. An answer
//! that can lower the size has one alone, and looks again if it must.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use fuser::INodeNo;
use futures::future::{Either, select};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use sixfold_client::Client;
use sixfold_protocol::InodeId;
use tokio::sync::{OwnedRwLockReadGuard, OwnedRwLockWriteGuard, RwLock};

use crate::purpose::{Progress, Waking};
use crate::raiser::Raiser;

/// How long we wait for a thread that should need only microseconds: a setter that `/proc` does not show, or a raise
/// that a setter may be holding up.
const PATIENCE: Duration = Duration::from_millis(400);
const POLL_EVERY: Duration = Duration::from_millis(1);

/// What is known of the kernel's sizes. The raiser exists once the volume is mounted.
#[derive(Default)]
pub(crate) struct Sizes {
    files: Mutex<FxHashMap<INodeNo, Told>>,
    pub(crate) raiser: OnceLock<Raiser>,
}

/// The kernel drops an answer that has raced with another, so it may have any size that it was ever told.
#[derive(Default)]
struct Told {
    least: u64,
    /// When an answer last told of less than `least` or `goal`.
    lowered_at: Option<Instant>,
    /// The most that any raise is trying for.
    goal: u64,
    /// The thread whose `truncate`, `chmod` or the like was answered last, and when. On waking it sets the kernel's
    /// size to that of its answer, whatever has happened since.
    setter: Option<(u32, Instant)>,
    /// That answer may be below the size that the kernel had.
    setter_lowers: bool,
    /// A `SETATTR` has arrived, and has not been answered.
    is_being_set: bool,
    turns: Arc<RwLock<()>>,
    turns_shared: u64,
}

/// A task answers before any other runs, so it need only keep this until it returns.
#[expect(dead_code, reason = "the guards are there to be dropped")]
pub(crate) enum Turn {
    Shared(OwnedRwLockReadGuard<()>),
    Alone(OwnedRwLockWriteGuard<()>),
}

impl Sizes {
    /// Must come before the kernel is told `size`.
    pub(crate) fn note(&self, node: INodeNo, inode: InodeId, size: u64) {
        if !inode.is_directory() {
            self.files.lock().entry(node).or_insert_with(|| Told::new(size)).note(size);
        }
    }

    /// Like `note`, for a read that has met the end of the file.
    pub(crate) fn note_end(&self, node: INodeNo, size: u64) {
        self.with(node, |told| told.note(size));
    }

    /// Brackets a `SETATTR`.
    pub(crate) fn note_setting(&self, node: INodeNo, is_under_way: bool) {
        self.with(node, |told| told.is_being_set = is_under_way);
    }

    /// Waits until the kernel has taken the size from a truncation on this machine, if one is under way.
    pub(crate) async fn outwait_truncation(&self, node: INodeNo, client: &Client) {
        while self.with(node, |told| told.is_being_set) == Some(true) {
            client.sleep(POLL_EVERY).await;
        }
        if self.with(node, |told| told.setter_lowers) == Some(true) {
            self.outwait_setter(node, client).await;
        }
    }

    /// Must come just before a setter is answered, in a turn alone.
    pub(crate) fn note_setter(&self, node: INodeNo, thread: u32, lowers: bool) {
        self.with(node, |told| (told.setter, told.setter_lowers) = (Some((thread, Instant::now())), lowers));
    }

    /// The kernel sends a file's next change only once its setter has finished.
    pub(crate) fn note_change(&self, node: INodeNo) {
        self.with(node, |told| told.setter = None);
    }

    pub(crate) fn forget(&self, node: INodeNo) {
        self.files.lock().remove(&node);
    }

    /// Whether an answer to a request that `began` then could take the kernel below a size that it has had since.
    pub(crate) fn would_lower(&self, node: INodeNo, size: u64, began: Instant) -> bool {
        self.with(node, |told| size < told.least || told.lowered_at > Some(began)) == Some(true)
    }

    pub(crate) fn may_be_below(&self, node: INodeNo, size: u64) -> bool {
        self.with(node, |told| told.least < size) == Some(true)
    }

    /// A count that changes whenever a `stat` ends its wait for a turn.
    pub(crate) fn turns_shared(&self, node: INodeNo) -> Option<u64> {
        self.with(node, |told| told.turns_shared)
    }

    pub(crate) async fn share_turn(&self, node: INodeNo) -> Option<Turn> {
        let turns = self.with(node, |told| told.turns.clone())?;
        let turn = Turn::Shared(turns.read_owned().await);
        self.with(node, |told| told.turns_shared += 1);
        Some(turn)
    }

    pub(crate) async fn turn_alone(&self, node: INodeNo) -> Option<Turn> {
        Some(Turn::Alone(self.with(node, |told| told.turns.clone())?.write_owned().await))
    }

    /// Needs a turn, which keeps further setters away.
    pub(crate) async fn raise(&self, node: INodeNo, size: u64, client: &Client) {
        let Some(raiser) = self.raiser.get() else { return };
        self.outwait_setter(node, client).await;
        let Some(lowered_at) = self.with(node, |told| told.begin_raise(size)) else { return };
        let mut raising = pin!(raiser.raise(node, size));
        while let Either::Right(_) = select(&mut raising, pin!(client.sleep(PATIENCE))).await {
            // The rest of the raise may be waiting for a page, and that for a setter which needs our turn.
            if self.with(node, |told| told.is_being_set) != Some(false) {
                return;
            }
        }
        self.with(node, |told| told.end_raise(size, lowered_at));
    }

    async fn outwait_setter(&self, node: INodeNo, client: &Client) {
        let mut waking = Waking::default();
        while let Some((thread, answered_at)) = self.with(node, |told| told.setter).flatten() {
            match waking.progress(thread) {
                Progress::Unknown if answered_at.elapsed() < PATIENCE => {}
                // It needs nothing of us, so this wait can have no limit.
                Progress::Runnable => {}
                Progress::Unknown | Progress::Finished => return self.note_change(node),
            }
            client.sleep(POLL_EVERY).await;
        }
    }

    fn with<R>(&self, node: INodeNo, work: impl FnOnce(&mut Told) -> R) -> Option<R> {
        self.files.lock().get_mut(&node).map(work)
    }
}

impl Told {
    fn new(size: u64) -> Self {
        Self { least: size, ..Self::default() }
    }

    fn note(&mut self, size: u64) {
        if size < self.least.max(self.goal) {
            (self.least, self.goal, self.lowered_at) = (self.least.min(size), 0, Some(Instant::now()));
        }
    }

    /// Returns what `end_raise` will need.
    fn begin_raise(&mut self, size: u64) -> Option<Instant> {
        self.goal = self.goal.max(size);
        self.lowered_at
    }

    fn end_raise(&mut self, size: u64, lowered_at: Option<Instant>) {
        if self.lowered_at == lowered_at {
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
