//! The sizes that the kernel may have taken for the end of a file, in a call whose request has yet to be served.
//!
//! The kernel reads its size under the inode's lock, and sends the request at any time before it lets go of that lock. A
//! raise needs no lock. So a size that the kernel has outgrown still counts, until some other call is seen to hold the lock.

use std::ops::RangeInclusive;
use std::time::Instant;

/// Beyond this many, the oldest are merged into a range.
const ENDS_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Ends {
    /// Oldest first.
    all: Vec<End>,
    /// Where the last write stopped. The kernel may take a smaller size from a reply first, and then grow to this.
    last_written: u64,
}

struct End {
    sizes: RangeInclusive<u64>,
    /// From when on the kernel has surely had another size.
    outgrown_at: Option<Instant>,
}

impl Ends {
    /// Whether a call that began after `since` may have found `size`.
    pub(super) fn includes(&self, size: u64, since: Instant) -> bool {
        self.all.iter().any(|end| end.sizes.contains(&size) && end.outgrown_at.is_none_or(|at| at > since))
    }

    pub(super) fn has_outgrown(&self) -> bool {
        self.all.iter().any(|end| end.outgrown_at.is_some())
    }

    /// Notes a size that the kernel may take or discard.
    pub(super) fn note_told(&mut self, size: u64) {
        if size < self.last_written {
            let last_written = std::mem::take(&mut self.last_written);
            self.note_told(last_written);
        }
        if !self.all.iter().any(|end| end.outgrown_at.is_none() && end.sizes.contains(&size)) {
            self.push(End { sizes: size..=size, outgrown_at: None });
        }
    }

    /// Notes that the kernel now has one of these `sizes`.
    pub(super) fn note_within(&mut self, sizes: RangeInclusive<u64>, now: Instant) {
        let is_outside = |end: &&mut End| end.sizes.end() < sizes.start() || end.sizes.start() > sizes.end();
        for end in self.all.iter_mut().filter(is_outside) {
            end.outgrown_at.get_or_insert(now);
        }
    }

    /// Notes a call that holds the inode's lock, and that leaves the kernel with at least `size`.
    pub(super) fn note_written(&mut self, size: u64) {
        self.all.retain(|end| end.outgrown_at.is_none());
        let may_grow = self.all.iter().any(|end| *end.sizes.start() < size);
        self.all.retain(|end| *end.sizes.end() >= size);
        self.last_written = size;
        if may_grow {
            self.note_told(size);
        }
    }

    /// Notes that the inode's lock has been free since `time`.
    pub(super) fn forget_before(&mut self, time: Instant) {
        self.all.retain(|end| end.outgrown_at.is_none_or(|at| at > time));
    }

    fn push(&mut self, end: End) {
        self.all.reserve_exact(1);
        self.all.push(end);
        if self.all.len() > ENDS_MAX {
            let (oldest, next) = (self.all.remove(0), &mut self.all[0]);
            next.sizes =
                *oldest.sizes.start().min(next.sizes.start())..=*oldest.sizes.end().max(next.sizes.end());
            next.outgrown_at = oldest.outgrown_at.zip(next.outgrown_at).map(|(one, other)| one.max(other));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn included(ends: &Ends, since: Instant) -> Vec<u64> {
        (0..1000).filter(|&size| ends.includes(size, since)).collect()
    }

    fn raise(ends: &mut Ends, size: u64, now: Instant) {
        ends.note_told(size);
        ends.note_within(size..=size, now);
    }

    #[test]
    fn an_outgrown_size_counts_for_older_descriptors_until_the_next_write() {
        let (mut ends, opened) = (Ends::default(), Instant::now());
        let raised = opened + Duration::from_secs(1);
        ends.note_told(10);
        raise(&mut ends, 20, raised);
        assert_eq!([included(&ends, opened), included(&ends, raised)], [vec![10, 20], vec![20]]);
        ends.note_written(5);
        assert_eq!(included(&ends, opened), [20]);
        ends.note_written(30);
        assert_eq!(included(&ends, opened), [30]);
    }

    #[test]
    fn a_write_may_extend_a_size_that_was_lowered_while_it_was_under_way() {
        let mut ends = Ends::default();
        ends.note_told(100);
        ends.note_written(40);
        ends.note_told(0);
        assert_eq!(included(&ends, Instant::now()), [0, 40, 100]);
    }

    #[test]
    fn a_long_history_takes_little_room_and_loses_no_size() {
        let (mut ends, opened) = (Ends::default(), Instant::now());
        (0..1000).for_each(|size| raise(&mut ends, size, opened + Duration::from_secs(1)));
        assert_eq!((ends.all.len(), included(&ends, opened).len()), (ENDS_MAX, 1000));
    }
}
