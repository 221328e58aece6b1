//! How wrong the kernel's copy of a file's link count and size may be.
//!
//! The kernel discards the attributes in an answer if a write to the file, or another answer, has finished since it
//! asked. It does not say so, and the call goes on with the old copy. So the kernel may have any value that it was
//! told since the last answer that it cannot discard. Two such values lead to wrong results:
//!
//! - A link count that is too low. An `unlink` counts it down to zero, and `link` then fails with `ENOENT`.
//! - A size that is too large. `lseek` goes past the end of the file, and `sendfile` pads it with zeroes.
//!
//! A size that is too small is left to `sizes`.

use std::time::Instant;

use sixfold_protocol::metadata::Attrs;

pub(crate) struct Bounds {
    links_min: u32,
    /// The kernel can be told a count that an unlink has already lowered, and then subtract that unlink again.
    has_lost_a_link: bool,
    size_max: u64,
    /// When the kernel was last given an answer that it cannot discard. That voids all that had begun before.
    exact_at: Option<Instant>,
}

impl Bounds {
    /// For a node that has not been given to the kernel yet.
    pub(crate) fn new() -> Self {
        Self { links_min: u32::MAX, has_lost_a_link: false, size_max: 0, exact_at: None }
    }

    /// Notes an answer that the kernel may discard.
    pub(crate) fn note(&mut self, attrs: &Attrs, began: Instant) {
        if self.exact_at.is_none_or(|at| at <= began) {
            (self.links_min, self.size_max) =
                (self.links_min.min(attrs.links), self.size_max.max(attrs.size));
        }
    }

    /// Notes the answer to a `link` or a `SETATTR`. Their callers hold the lock that an `unlink` needs.
    pub(crate) fn note_exact(&mut self, links: u32, size: u64) {
        *self =
            Self { links_min: links, has_lost_a_link: false, size_max: size, exact_at: Some(Instant::now()) };
    }

    /// Notes a size that the kernel takes if its own is smaller, such as the end of a finished write.
    pub(crate) fn note_growth(&mut self, end: u64) {
        self.size_max = self.size_max.max(end);
    }

    /// Must come before one of the file's names is removed or replaced.
    pub(crate) fn begin_unlink(&mut self) {
        self.has_lost_a_link = true;
    }

    pub(crate) fn end_unlink(&mut self) {
        self.links_min = self.links_min.saturating_sub(1);
    }

    pub(crate) fn size_max(&self) -> u64 {
        self.size_max
    }

    /// Whether the kernel may count fewer links than the file has.
    pub(crate) fn may_undercount(&self, links: u32) -> bool {
        self.has_lost_a_link || self.links_min < links
    }

    pub(crate) fn may_count_none(&self) -> bool {
        self.links_min == 0
    }
}
