//! What the kernel's copy of one file's size may be, and the next step towards the size that it should be.
//!
//! The kernel takes a size in three ways, and each at a moment that the mount does not see:
//!
//! - From a reply with attributes, when its caller wakes, unless the mount has **voided** the reply.
//! - From a **raise**, at once. There is no such thing for a smaller size, which takes a reply to a refresh.
//! - From a write, a `SETATTR` or a `CREATE`, when its **caller** wakes, whatever has happened since.
//!
//! After taking a smaller size, the kernel **cuts** its pages, and waits for those that are being read. A cut
//! would zero what the file has gained since, so no raise comes before it is over.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Instant;

use super::ends::Ends;

/// After so many refreshes in a row have failed, the size is left too large until the file changes.
const FAILURES_MAX: u32 = 8;

pub(super) struct Size {
    /// The kernel's size is within these once the last caller has woken, and stays there.
    pub(super) least: u64,
    pub(super) most: u64,
    /// No call that is under way has seen a smaller size.
    pub(super) least_written: u64,
    pub(super) ends: Ends,
    /// The step that is under way, and the sizes of the replies since it began.
    moving: Option<(Step, Vec<u64>)>,
    /// How many refreshes may have yet to cut.
    pub(super) cuts: u32,
    pub(super) failures: u32,
    /// A `SETATTR` has come, and has not been answered.
    pub(super) is_being_set: bool,
    /// The last one was no refresher's.
    pub(super) is_set_by_program: bool,
    /// The last caller that was answered while it had the inode's lock, until it has surely let go.
    caller: Option<Caller>,
    pub(super) callers: u64,
    /// How many there had been at the last truncation.
    pub(super) truncator: Option<u64>,
    /// The last one's thread, once that has been sent the answer.
    pub(super) answered: Option<u32>,
    /// The size that a writer sets once it has dropped its pages, while it waits for one of those.
    pub(super) blocked_writer: Option<u64>,
    pub(super) creators: Vec<Arc<Creator>>,
}

/// A thread whose `CREATE` was answered, and that may yet set this size.
pub(super) struct Creator {
    pub(super) thread: u32,
    pub(super) size: u64,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Caller {
    /// Sets this size, unless it has been seen to have done so.
    Setter { size: Option<u64>, cuts: bool },
    /// Takes the size up to `to`.
    Writer { from: u64, to: u64 },
    /// Takes its file's position from the size, which must not rise once it has been answered.
    Seeker,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Step {
    Raise(u64),
    Lower,
    /// Finds out whether a setter that is waiting for a page has set its size.
    Look,
    AwaitCaller,
}

impl Size {
    pub(super) fn new(size: u64) -> Self {
        let mut ends = Ends::default();
        ends.note_told(size);
        let (moving, cuts, failures, is_being_set, caller, callers, creators) = Default::default();
        let (least, most, least_written) = (size, size, size);
        Self {
            least,
            most,
            least_written,
            ends,
            moving,
            cuts,
            failures,
            is_being_set,
            caller,
            callers,
            is_set_by_program: false,
            truncator: None,
            answered: None,
            blocked_writer: None,
            creators,
        }
    }

    pub(super) fn is(&self, size: u64) -> bool {
        self.least == size && self.most == size && self.moving.is_none()
    }

    pub(super) fn is_moving(&self) -> bool {
        self.moving.is_some()
    }

    pub(super) fn is_lowering(&self) -> bool {
        matches!(self.moving, Some((Step::Lower, _)))
    }

    pub(super) fn is_cutting(&self) -> bool {
        self.cuts > 0 || matches!(self.caller, Some(Caller::Setter { cuts: true, .. }))
    }

    pub(super) fn has_given_up(&self) -> bool {
        self.failures >= FAILURES_MAX
    }

    /// Whether a kernel that is `seen` with this size has been lowered. The step's first size is the goal with which it began,
    /// and the file may have grown back since.
    pub(super) fn shows_lowering(&self, seen: u64) -> bool {
        self.moving.as_ref().is_some_and(|(_, sizes)| Some(&seen) <= sizes.first() || sizes.contains(&seen))
    }

    pub(super) fn awaits_writer(&self) -> bool {
        matches!(self.caller, Some(Caller::Writer { from, to }) if from < to && self.least <= to)
    }

    /// How far a writer that may not have woken takes the size.
    pub(super) fn writers_end(&self) -> Option<u64> {
        if let Some(Caller::Writer { to, .. }) = self.caller { Some(to) } else { None }
    }

    /// Whether the size may still be above `most`, because a setter has not woken.
    pub(super) fn awaits_setter(&self) -> bool {
        matches!(self.caller, Some(Caller::Setter { size: Some(_), cuts: true }))
    }

    /// A size that is too large matters only while the file `is_open`, or counts as that.
    pub(super) fn next_step(&self, goal: u64, is_open: bool, is_paging_in: bool) -> Option<Step> {
        let (floor, ceiling) = self.sizes_of_callers().into_inner();
        let must_lower = is_open && self.most > goal && !self.is_being_set;
        let may_refresh = self.failures < FAILURES_MAX;
        if self.moving.is_some() {
            None
        } else if self.least < goal && floor >= goal && !self.is_cutting() {
            Some(Step::Raise(goal))
        } else if must_lower
            && (self.least >= goal || is_paging_in && self.cuts > 0)
            && ceiling <= goal
            && may_refresh
        {
            // A size that may also be too small is raised first, unless that waits for a cut, and the cut for a page-in.
            Some(Step::Lower)
        } else if is_paging_in && self.awaits_setter() && may_refresh {
            Some(Step::Look)
        } else {
            // Later on, a call that is waiting for this very mount might have the lock.
            let is_setter = is_open && matches!(self.caller?, Caller::Setter { .. });
            self.caller.filter(|_| is_setter || self.least < goal || must_lower).map(|_| Step::AwaitCaller)
        }
    }

    /// The step must first void all replies.
    pub(super) fn begin(&mut self, step: Step) {
        if let Step::Raise(size) = step {
            self.most = self.most.max(size);
            self.ends.note_told(size);
        }
        assert!(self.moving.replace((step, Vec::new())).is_none(), "one step is taken at a time");
    }

    /// The kernel has been `seen` to have this size, or after a raise at least this size.
    pub(super) fn end(&mut self, seen: Option<u64>) {
        let Some((step, mut sizes)) = self.moving.take() else { return };
        let Some(seen) = seen else { return self.failures += 1 };
        sizes.push(seen);
        let (floor, ceiling) = self.sizes_of_callers().into_inner();
        match (step, &mut self.caller) {
            (Step::Look, Some(Caller::Setter { size, .. })) => _ = size.take_if(|size| *size == seen),
            (Step::Look | Step::AwaitCaller, _) => {}
            (Step::Raise(_) | Step::Lower, _) => {
                self.least = sizes.iter().copied().fold(floor, u64::min);
                if step == Step::Lower {
                    self.most = sizes.into_iter().fold(ceiling, u64::max);
                }
                self.ends.note_within(self.least..=self.most, Instant::now());
            }
        }
    }

    /// Notes a size that the kernel may take or discard.
    pub(super) fn note_told(&mut self, size: u64) {
        (self.least, self.most) = (self.least.min(size), self.most.max(size));
        self.least_written = self.least_written.min(size);
        self.ends.note_told(size);
        if let Some((_, sizes)) = &mut self.moving {
            sizes.push(size);
        }
    }

    /// Notes a reply that the kernel cannot discard, and after which it discards all earlier ones.
    pub(super) fn note_setter(&mut self, size: u64) {
        self.note_caller(Caller::Setter { size: Some(size), cuts: self.most > size });
        self.ends = Ends::default();
        self.note_told(size);
        if self.moving.is_none() && self.creators.is_empty() {
            (self.least, self.most) = (size, size);
        }
    }

    /// Notes a write that stops at `end`, by the offset that the kernel sent.
    pub(super) fn note_writer(&mut self, end: u64) {
        self.ends.note_written(end);
        // One that is surely inside the file may be asynchronous, and then has no lock.
        if end > self.least || self.caller.is_none() {
            self.note_caller(Caller::Writer { from: self.least, to: end });
        }
        if !self.is_lowering() && self.creators.is_empty() {
            (self.least, self.least_written) = (self.least.max(end), self.least_written.max(end));
        }
        self.most = self.most.max(end);
        if let Some((Step::Lower, sizes)) = &mut self.moving {
            sizes.push(end.max(self.least));
        }
    }

    pub(super) fn note_caller(&mut self, caller: Caller) {
        self.unblock_writer();
        (self.caller, self.callers, self.answered) = (Some(caller), self.callers + 1, None);
    }

    /// The last caller's thread has run since its answer. One that `is_blocked` may be waiting for a page.
    pub(super) fn note_woken(&mut self, is_blocked: bool) {
        match &mut self.caller {
            Some(Caller::Setter { size, cuts: true }) => *size = None,
            Some(Caller::Writer { to, .. }) if is_blocked => self.blocked_writer = Some(*to),
            _ => self.note_unlocked(self.callers),
        }
    }

    /// Counts again on a writer that may have got its page.
    pub(super) fn unblock_writer(&mut self) {
        if let Some(to) = self.blocked_writer.take() {
            self.note_told(to.max(self.least));
        }
    }

    /// Stops counting on a writer to wake, so that a raise does its work.
    pub(super) fn overtake_writer(&mut self) {
        if let Some(Caller::Writer { from, to }) = &mut self.caller
            && *from < *to
        {
            if self.least <= *to {
                self.least = self.least.min(*from);
            }
            *from = *to;
        }
    }

    /// The same for every writer that was to take the size to its `goal`, or past it. One whose call has come in several pieces
    /// does that only after the last.
    pub(super) fn doubt_writers(&mut self, goal: u64) {
        if self.is_cutting() {
            return;
        }
        if self.is(goal) {
            self.least = goal.saturating_sub(1);
        } else if matches!(self.caller, Some(Caller::Writer { from, to }) if from < goal && goal < to) {
            self.overtake_writer();
        }
    }

    /// The inode's lock has been free since so many callers were answered.
    pub(super) fn note_unlocked(&mut self, callers: u64) {
        if callers == self.callers {
            self.caller = None;
            self.unblock_writer();
        }
    }

    /// No caller that has yet to wake takes the size below or above these.
    fn sizes_of_callers(&self) -> RangeInclusive<u64> {
        let (floor, ceiling) = match self.caller {
            Some(Caller::Setter { size: Some(size), .. }) => (size, size),
            Some(Caller::Writer { to, .. }) if self.blocked_writer.is_none() => (u64::MAX, to),
            Some(Caller::Seeker) if self.answered.is_some() => (self.least, 0),
            _ => (u64::MAX, 0),
        };
        let created = || self.creators.iter().map(|creator| creator.size);
        created().fold(floor, u64::min)..=created().fold(ceiling, u64::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn step(size: &Size, goal: u64) -> Option<Step> {
        size.next_step(goal, true, false)
    }

    #[test]
    fn a_smaller_size_that_is_told_during_a_raise_outlasts_it() {
        let mut size = Size::new(10);
        size.begin(Step::Raise(20));
        size.note_told(15);
        size.end(Some(20));
        assert_eq!(step(&size, 20), Some(Step::Raise(20)));
    }

    #[test]
    fn a_size_is_not_moved_while_a_caller_could_move_it_back() {
        let (mut set, mut written) = (Size::new(10), Size::new(10));
        set.note_setter(10);
        written.note_writer(20);
        for (mut size, goal, then) in [(set, 30, Step::Raise(30)), (written, 5, Step::Lower)] {
            assert_eq!(step(&size, goal), Some(Step::AwaitCaller));
            size.note_unlocked(size.callers);
            assert_eq!(step(&size, goal), Some(then));
        }
    }

    #[test]
    fn a_notice_does_not_count_on_a_misplaced_append_to_raise_the_size() {
        let mut size = Size::new(10);
        size.note_writer(30);
        size.doubt_writers(20);
        assert_eq!(step(&size, 20), Some(Step::Raise(20)));
    }

    #[test]
    fn no_raise_comes_before_a_cut_is_over() {
        let mut size = Size::new(10);
        size.cuts = 1;
        assert_eq!([20, 5].map(|goal| step(&size, goal)), [None, Some(Step::Lower)]);
    }

    #[test]
    fn a_size_that_a_writer_has_taken_too_far_during_a_cut_is_lowered_for_a_page_in() {
        let mut size = Size::new(100);
        size.begin(Step::Lower);
        size.cuts = 1;
        size.note_writer(110);
        size.note_unlocked(size.callers);
        size.end(Some(10));
        assert_eq!(size.next_step(20, true, true), Some(Step::Lower));
    }
}
