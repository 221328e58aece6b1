//! A lower bound on the link count that the kernel has for one node.
//!
//! The kernel subtracts each `unlink` from its copy of the count, and refuses a `link` with `ENOENT` once that copy is
//! zero. The copy can be too low, because the kernel silently discards the attributes in a reply if a write to the
//! file, or another reply, has finished since the request was sent. So the kernel may have any count that it was
//! told since the last reply that it cannot discard.
//!
//! A `link`, an `unlink` or a rename that has found a file whose count may be too low waits, in its lookups, until the
//! `refresher` has made the kernel take the present count.
//!
//! The kernel subtracts when the caller of `unlink` wakes (`fuse_entry_unlinked`), even from a count that already lacks that
//! link. So until then the kernel is made to discard replies.

use std::time::Instant;

pub(crate) struct LinkCount {
    min: u32,
    /// The kernel can subtract an unlink twice, if the file has gained a name meanwhile.
    has_lost_a_link: bool,
    /// The removals that the kernel may yet subtract.
    subtractions: u32,
    /// When the kernel last got a reply that it cannot discard. It discards the replies to all earlier requests.
    exact_at: Option<Instant>,
}

impl LinkCount {
    /// For a node that has not been given to the kernel yet.
    pub(crate) fn new() -> Self {
        Self { min: u32::MAX, has_lost_a_link: false, subtractions: 0, exact_at: None }
    }

    /// Notes a reply that the kernel may discard, to a request that arrived at `began`.
    pub(crate) fn note(&mut self, links: u32, began: Instant) {
        if self.exact_at.is_none_or(|at| at <= began) {
            self.min = self.min.min(links);
        }
    }

    /// Notes the reply to a `link` or a `SETATTR`. Their callers hold the kernel lock that an `unlink` needs.
    pub(crate) fn note_exact(&mut self, links: u32) {
        *self = Self { min: links, has_lost_a_link: false, exact_at: Some(Instant::now()), ..*self };
    }

    /// Must come before one of the file's names is removed or replaced, by a thread that has found so many `links`.
    /// Returns whether the mount must learn when the kernel has subtracted it.
    pub(crate) fn begin_unlink(&mut self, links: u32) -> bool {
        let has_other_names = links.max(self.min) > 1;
        self.has_lost_a_link = true;
        self.subtractions += u32::from(has_other_names);
        has_other_names
    }

    pub(crate) fn note_subtracted(&mut self) {
        self.subtractions = self.subtractions.saturating_sub(1);
    }

    pub(crate) fn is_about_to_fall(&self) -> bool {
        self.subtractions > 0
    }

    pub(crate) fn end_unlink(&mut self) {
        self.min = self.min.saturating_sub(1);
    }

    pub(crate) fn may_be_below(&self, links: u32) -> bool {
        self.has_lost_a_link || self.min < links
    }
}
