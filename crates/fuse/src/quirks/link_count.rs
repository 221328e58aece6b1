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
//! link. So a reply with such a count waits for that [`Remover`].

use std::time::Instant;

pub(crate) struct LinkCount {
    min: u32,
    /// The kernel can subtract an unlink twice, if its caller was not seen to wake.
    has_lost_a_link: bool,
    remover: Option<Remover>,
    /// When the kernel last got a reply that it cannot discard. It discards the replies to all earlier requests.
    exact_at: Option<Instant>,
}

/// A thread that is removing one of the file's names, and may not have subtracted it yet.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Remover {
    pub(crate) thread: u32,
    /// The count before the removal.
    links: u32,
    pub(crate) answered_at: Option<Instant>,
}

impl LinkCount {
    /// For a node that has not been given to the kernel yet.
    pub(crate) fn new() -> Self {
        Self { min: u32::MAX, has_lost_a_link: false, remover: None, exact_at: None }
    }

    /// Notes a reply that the kernel may discard, to a request that arrived at `began`.
    pub(crate) fn note(&mut self, links: u32, began: Instant) {
        if self.exact_at.is_none_or(|at| at <= began) {
            self.min = self.min.min(links);
        }
    }

    /// Notes the reply to a `link` or a `SETATTR`. Their callers hold the kernel lock that an `unlink` needs.
    pub(crate) fn note_exact(&mut self, links: u32) {
        *self = Self { min: links, has_lost_a_link: false, remover: None, exact_at: Some(Instant::now()) };
    }

    /// Must come before one of the file's names is removed or replaced, by a thread whose lookup has found so many `links`.
    pub(crate) fn begin_unlink(&mut self, thread: u32, links: u32) {
        self.has_lost_a_link = true;
        self.remover = Some(Remover { thread, links: links.max(self.min), answered_at: None });
    }

    /// Must come just before the removal is answered, whatever its result.
    pub(crate) fn answer_remover(&mut self) {
        self.remover.iter_mut().for_each(|remover| remover.answered_at = Some(Instant::now()));
    }

    /// The thread that may yet subtract a link which this count already lacks.
    pub(crate) fn remover_of(&self, links: u32) -> Option<Remover> {
        self.remover.filter(|remover| (1..remover.links).contains(&links))
    }

    pub(crate) fn note_finished(&mut self, remover: Remover) {
        self.remover.take_if(|other| *other == remover);
    }

    pub(crate) fn end_unlink(&mut self) {
        self.min = self.min.saturating_sub(1);
    }

    pub(crate) fn may_be_below(&self, links: u32) -> bool {
        self.has_lost_a_link || self.min < links
    }
}
