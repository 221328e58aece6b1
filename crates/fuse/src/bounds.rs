//! How wrong the kernel's copy of a file's link count and size may be.
//!
//! The kernel discards the attributes in an answer if a write to the file, or another answer, has finished since it
//! asked. It does not say so, and the call goes on with the old copy. A size that is too small can be forced up
//! (`sizes`). These two faults cannot be mended, so later lookups get a new node instead:
//!
//! - A link count of zero, which makes `link` fail with `ENOENT`. The kernel gets there by counting down from
//!   an old value at an `unlink`.
//! - A size that is too large, which makes `sendfile` pad the file with zeroes.

use std::time::Instant;

use sixfold_proto::head::{Attrs, Kind};

#[derive(Default)]
pub(crate) struct Bounds {
    /// Only regular files have one. Nothing writes to the others through the mount, and a second node would cut
    /// a FIFO or socket off from its users.
    links_min: Option<u32>,
    /// The file has been this large since this machine last truncated it, and the kernel may think so still.
    size_max: u64,
    /// When the kernel was last given an answer that it cannot discard. That voids all that had begun before.
    exact_at: Option<Instant>,
    is_being_set: bool,
    writers: u32,
    last_writer_closed_at: Option<Instant>,
}

impl Bounds {
    /// Notes an answer that the kernel may discard.
    pub(crate) fn note(&mut self, attrs: &Attrs, began: Instant) {
        if attrs.kind != Kind::File || self.exact_at.is_some_and(|at| at > began) {
            return;
        }
        self.links_min = Some(self.links_min.unwrap_or(u32::MAX).min(attrs.links));
        self.size_max = attrs.size.max(if self.had_writers_since(began) { self.size_max } else { 0 });
    }

    /// Notes the answer to a `link` or a `SETATTR`, which the kernel always takes.
    pub(crate) fn note_exact(&mut self, links: u32, size: u64) {
        (self.links_min, self.size_max) = (self.links_min.and(Some(links)), size);
        self.exact_at = Some(Instant::now());
    }

    /// Brackets a `SETATTR`, so that this machine's own truncation is not taken for another's.
    pub(crate) fn note_setting(&mut self, is_under_way: bool) {
        self.is_being_set = is_under_way;
    }

    /// Notes a size that the kernel takes if its own is smaller, such as the end of a finished write.
    pub(crate) fn note_growth(&mut self, end: u64) {
        self.size_max = self.size_max.max(end);
    }

    /// Returns whether the kernel's link count may now be zero.
    pub(crate) fn note_unlink(&mut self) -> bool {
        self.links_min = self.links_min.map(|links| links.saturating_sub(1));
        self.links_min == Some(0)
    }

    pub(crate) fn open_for_writing(&mut self) {
        self.writers += 1;
    }

    pub(crate) fn close_for_writing(&mut self) {
        (self.writers, self.last_writer_closed_at) = (self.writers.saturating_sub(1), Some(Instant::now()));
    }

    pub(crate) fn size_max(&self) -> u64 {
        self.size_max
    }

    /// The size that the kernel may keep in spite of a request that began then, if a write can void its answer.
    /// None is given while a `SETATTR` overlaps the request, for that tells the kernel the true size.
    pub(crate) fn size_at_risk(&self, began: Instant) -> Option<u64> {
        let is_overlapped = self.is_being_set || self.exact_at.is_some_and(|at| at > began);
        (self.had_writers_since(began) && !is_overlapped).then_some(self.size_max)
    }

    fn had_writers_since(&self, time: Instant) -> bool {
        self.writers > 0 || self.last_writer_closed_at.is_some_and(|at| at >= time)
    }
}
