//! Each thread's latest requests, which show what its lookups are for.
//!
//! The kernel answers some renames without asking. It reports success if both names lead to one node, and
//! `EINVAL` or `ENOTEMPTY` if its own tree has one name above the other. Both can be wrong once another machine
//! has moved something, so a lookup must know whether it belongs to a rename.
//!
//! No request says so, but their order does. The kernel checks a directory's permissions just before it looks a
//! name up there, and since it caches no attributes, that check is a `GETATTR`. A rename checks both its
//! directories first, and then looks up the source and the target with no request in between.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use fuser::INodeNo;
use rustc_hash::FxHashMap;
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use sixfold_protocol::InodeId;

use crate::names::Place;

/// The kernel gives this number for every thread outside the mount's process namespace.
const HIDDEN: u32 = 0;

/// A rename has two names. The hidden threads share one trail, so that one keeps more.
const STEPS_MAX: usize = 2;
const HIDDEN_STEPS_MAX: usize = 64;
/// The kernel repeats a call only once after `ESTALE`, so the repeat must not risk a second. Nothing shows when it
/// has ended, so it is taken to last this long.
const REPEAT_MAX: Duration = Duration::from_secs(5);
/// Threads that have ended are cleared out when there are this many trails, or twice as many as last time.
const PRUNE_AT_MIN: usize = 1024;

/// A name that was looked up, and the answer.
#[derive(Clone)]
pub(crate) struct Step {
    pub(crate) place: Place,
    pub(crate) inode: InodeId,
    pub(crate) node: INodeNo,
}

/// What a thread's trail says about its next lookup.
#[derive(Default)]
pub(crate) struct Context {
    /// The rename's source, if this lookup is for its target.
    pub(crate) source: Option<Step>,
    /// The rename's other directory, if it has two. The caller then holds the kernel's rename lock.
    pub(crate) other_dir: Option<INodeNo>,
    /// The kernel may be asked to move a directory's node here from another parent.
    pub(crate) may_move: bool,
    /// The thread is [`HIDDEN`], so nothing is known, and any lookup may be for a rename.
    pub(crate) is_hidden: bool,
}

#[derive(Default)]
pub(crate) struct Trails {
    by_thread: FxHashMap<u32, Trail>,
    prune_at: usize,
}

#[derive(Default)]
struct Trail {
    /// The node of its last `GETATTR`.
    checked: Option<INodeNo>,
    /// The last different names that it found, the newest first.
    steps: VecDeque<Step>,
    /// How many of `steps` came after that `GETATTR`.
    steps_since_check: usize,
    /// Its newest step asked the kernel to move a node from another parent.
    is_moving: bool,
    /// When one of its calls last met `ESTALE`, which the kernel answers by repeating the call.
    repeated_at: Option<Instant>,
}

impl Trails {
    /// Drops what the thread found at this place before, since the lookup may now find nothing.
    pub(crate) fn begin_lookup(&mut self, thread: u32, place: &Place) -> Context {
        let trail = self.trail(thread);
        // The kernel looks a name up twice in a row if the first answer was not what it remembered.
        if let Some(index) = trail.steps.iter().position(|step| step.place == *place) {
            trail.steps.remove(index);
            trail.steps_since_check -= usize::from(index < trail.steps_since_check);
        }
        trail.is_moving = false;
        if thread == HIDDEN {
            return Context { is_hidden: true, ..Context::default() };
        }
        let source = trail.steps.front().filter(|_| trail.steps_since_check > 0);
        let other_dir = source.map(|step| step.place.node).or(trail.checked).filter(|dir| *dir != place.node);
        let may_move = source.is_none() && other_dir.is_none() && !trail.may_be_repeating();
        Context { source: source.cloned(), other_dir, may_move, is_hidden: false }
    }

    pub(crate) fn note_lookup(&mut self, thread: u32, step: Step, is_moving: bool) {
        let trail = self.trail(thread);
        trail.steps.truncate(if thread == HIDDEN { HIDDEN_STEPS_MAX } else { STEPS_MAX } - 1);
        trail.steps.push_front(step);
        trail.steps_since_check = (trail.steps_since_check + 1).min(trail.steps.len());
        trail.is_moving = is_moving;
    }

    /// Notes a `GETATTR`, and returns the move that it confirms, if any. A thread whose move has succeeded
    /// goes on to the node that was moved. One whose move has failed starts its path again.
    pub(crate) fn note_check(&mut self, thread: u32, node: INodeNo) -> Option<Step> {
        let trail = self.trail(thread);
        (trail.checked, trail.steps_since_check) = (Some(node), 0);
        let step = trail.steps.front().filter(|_| std::mem::take(&mut trail.is_moving))?;
        if step.node != node {
            trail.repeated_at = Some(Instant::now());
            return None;
        }
        Some(step.clone())
    }

    pub(crate) fn note_repeat(&mut self, thread: u32) {
        self.trail(thread).repeated_at = Some(Instant::now());
    }

    pub(crate) fn may_be_repeating(&mut self, thread: u32) -> bool {
        self.trail(thread).may_be_repeating()
    }

    /// Lets the thread's next lookup ask for a move, although an earlier one has failed.
    pub(crate) fn allow_moves(&mut self, thread: u32) {
        self.trail(thread).repeated_at = None;
    }

    /// The node that the kernel has in hand for a name that this thread is removing or renaming.
    pub(crate) fn found_at(&self, thread: u32, place: &Place) -> Option<INodeNo> {
        self.by_thread.get(&thread)?.steps.iter().find(|step| step.place == *place).map(|step| step.node)
    }

    fn trail(&mut self, thread: u32) -> &mut Trail {
        if self.by_thread.len() >= self.prune_at.max(PRUNE_AT_MIN) {
            self.by_thread.retain(|thread, _| !has_ended(*thread));
            self.prune_at = 2 * self.by_thread.len();
        }
        self.by_thread.entry(thread).or_default()
    }
}

impl Trail {
    fn may_be_repeating(&self) -> bool {
        self.repeated_at.is_some_and(|at| at.elapsed() < REPEAT_MAX)
    }
}

/// Age is no evidence, because a thread can wait for any length of time between a rename's two lookups.
fn has_ended(thread: u32) -> bool {
    Pid::from_raw(thread as i32).is_some_and(|thread| test_kill_process(thread) == Err(Errno::SRCH))
}

#[cfg(test)]
mod tests {
    use super::*;

    const THREAD: u32 = 1;

    fn step(dir: u64, name: &'static str, node: u64) -> Step {
        let place = Place { dir: InodeId(dir), node: INodeNo(dir), name: name.into() };
        Step { place, inode: InodeId(node), node: INodeNo(node) }
    }

    #[test]
    fn only_a_lookup_with_no_check_before_it_is_for_a_renames_target() {
        let (mut trails, target) = (Trails::default(), step(3, "b", 8));
        let source =
            |trails: &mut Trails| trails.begin_lookup(THREAD, &target.place).source.map(|step| step.node);
        trails.note_check(THREAD, INodeNo(3));
        trails.note_lookup(THREAD, step(3, "a", 6), false);
        assert_eq!(source(&mut trails), Some(INodeNo(6)));
        trails.note_lookup(THREAD, target.clone(), false);
        assert_eq!(source(&mut trails), Some(INodeNo(6)), "the kernel may ask for the target twice");
        trails.note_check(THREAD, INodeNo(3));
        assert_eq!(source(&mut trails), None);
    }

    #[test]
    fn a_thread_that_lives_is_remembered_however_many_others_come_and_go() {
        let (mut trails, thread) = (Trails::default(), std::process::id());
        trails.note_lookup(thread, step(3, "a", 6), false);
        // No thread's number is as high as these.
        (1 << 23..).take(10 * PRUNE_AT_MIN).for_each(|other| _ = trails.note_check(other, INodeNo(3)));
        assert!(trails.by_thread.len() <= PRUNE_AT_MIN);
        assert!(trails.begin_lookup(thread, &step(3, "b", 6).place).source.is_some());
    }
}
