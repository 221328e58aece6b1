//! The threads for which the kernel has asked about a file's capabilities, as it does just before a program's truncation.
//!
//! A `getxattr` and a refused `chown` ask the same question, and no request follows. So an announcement runs out. Otherwise it
//! would one day vouch for a truncation that is the kernel's own.

use std::time::Instant;

use sixfold_protocol::timing::ANNOUNCEMENT_LIFE;

/// Only callers that `/proc` hides, which all count as one thread, or a flood of `getxattr` can have this many.
const ANNOUNCEMENTS_MAX: usize = 64;

/// Oldest first.
#[derive(Default)]
pub(super) struct Announcements(Vec<(u32, Instant)>);

impl Announcements {
    pub(super) fn note(&mut self, thread: u32, now: Instant) {
        self.0.retain(|&(other, _)| other != thread || thread == 0);
        self.0.push((thread, now));
        self.0.drain(..self.0.len().saturating_sub(ANNOUNCEMENTS_MAX));
    }

    /// Whether the thread has one. Each is reported only once.
    pub(super) fn take(&mut self, thread: u32, now: Instant) -> bool {
        self.0.retain(|&(_, made_at)| now < made_at + ANNOUNCEMENT_LIFE);
        self.0.iter().position(|&(other, _)| other == thread).map(|place| self.0.remove(place)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_announcement_that_nothing_follows_runs_out() {
        let (mut announcements, start) = (Announcements::default(), Instant::now());
        let later = start + ANNOUNCEMENT_LIFE;
        [start, later].into_iter().for_each(|now| announcements.note(0, now));
        assert_eq!([(); 2].map(|()| announcements.take(0, later)), [true, false]);
    }
}
