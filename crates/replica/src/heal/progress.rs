//! How far each repair has got, and whose turn it is.
//!
//! Writes wait for a repair as long as it **gets on**. One that fails and begins again for ever must not keep them waiting.
//! So a step counts only if it copies something, or if no earlier try has come as far.
//!
//! A repair that takes more than a few steps is **long**. It leaves its place to the next inode, and queues for one of the
//! places for long repairs. So a small file never waits for a large one. Those that are **pressed,** because a client waits or
//! the data is at risk, have places of their own. The others have as many as the [pace](super::pace) allows.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use sixfold_protocol::{InodeId, Instant};

const SHORT_STEPS_MAX: u64 = 8;
/// How many long repairs that are pressed run at once.
const PRESSED_REPAIRS_MAX: usize = 24;
/// A step counts for this long. A leader that waits for the repair asks more often.
const STEP_COUNTS_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Progress {
    /// By inode, the most steps that any try has taken, and when the repair last got on.
    furthest: BTreeMap<InodeId, (u64, Instant)>,
    /// When any repair last got on.
    got_on_at: Option<Instant>,
    /// The long repairs that are not pressed, and those that are. The first few of each run.
    long: VecDeque<InodeId>,
    pressed: VecDeque<InodeId>,
}

impl Progress {
    /// Notes that the present try has taken so many `steps`, and whether the last `has_copied` anything.
    pub(super) fn note_step(&mut self, inode: InodeId, steps: u64, has_copied: bool, now: Instant) {
        let (most, at) = self.furthest.entry(inode).or_default();
        if has_copied || steps > *most {
            (*most, *at, self.got_on_at) = (steps.max(*most), now, Some(now));
        }
        if steps == SHORT_STEPS_MAX && !self.long.contains(&inode) && !self.pressed.contains(&inode) {
            self.long.push_back(inode);
        }
    }

    pub(super) fn press(&mut self, inode: InodeId) {
        let place = self.long.iter().position(|other| *other == inode);
        self.pressed.extend(place.and_then(|place| self.long.remove(place)));
    }

    pub(super) fn awaits_turn(&self, inode: InodeId, places: usize) -> bool {
        let mut waiting = self.long.iter().skip(places).chain(self.pressed.iter().skip(PRESSED_REPAIRS_MAX));
        waiting.any(|waiting| *waiting == inode)
    }

    pub(super) fn count_long(&self) -> usize {
        self.long.len() + self.pressed.len()
    }

    /// A repair that `is_queued`, or that waits for its turn, gets on if those ahead of it do.
    pub(super) fn is_getting_on(&self, inode: InodeId, is_queued: bool, places: usize, now: Instant) -> bool {
        let own = self.furthest.get(&inode).map(|(_, at)| *at);
        let at = if is_queued || self.awaits_turn(inode, places) { self.got_on_at } else { own };
        at.is_some_and(|at| now - at < STEP_COUNTS_FOR)
    }

    /// Notes that no task is repairing the inode any more, and whether another will have to.
    pub(super) fn end_repair(&mut self, inode: InodeId, is_still_behind: bool) {
        self.long.retain(|other| *other != inode);
        self.pressed.retain(|other| *other != inode);
        if !is_still_behind {
            self.furthest.remove(&inode);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repair_that_keeps_failing_at_one_step_does_not_get_on() {
        let (mut progress, inode) = (Progress::default(), InodeId(1));
        let tries = [0, 1, 2].map(|number| {
            let now = Instant(0) + number * STEP_COUNTS_FOR;
            (1..20).for_each(|steps| progress.note_step(inode, steps, number == 2, now));
            progress.end_repair(inode, true);
            progress.is_getting_on(inode, false, 1, now)
        });
        assert_eq!(tries, [true, false, true]);
    }
}
