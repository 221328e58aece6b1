//! Fits the kernel's size to the pages that are served, and keeps those pages out of the way of its cuts.
//!
//! A cut waits for each locked page, a raise for the cut, the leader for the raise, and a page-in for the leader. A truncation's
//! [turn](super::turns) breaks that circle, since the file does not grow until its cuts are over.
//!
//! Some cuts have no turn, as after a gap or a rival truncation. Those begin only under a [page lease](crate::pages::CutTerms), so that
//! a page-in which holds one up is answered without the leader.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use fuser::{INodeNo, OpenAccMode};
use futures::future::{Either, select};
use sixfold_protocol::reference::Flags;

use super::resize::FIT_MAX;
use super::size::Step;
use super::{CUT_WAIT_MAX, NodeCopy};
use crate::kernel::page_bytes;
use crate::mount::Mount;
use crate::pages::{CutPage, CutTerms};

/// The page lease for a cut outside a turn.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum CutLease {
    None,
    Sought,
    Shared,
    Exclusive,
}

/// Counts a page-in that has its bytes and waits for the size. One that holds up a cut is dropped in that wait.
struct Fitting<'a> {
    mount: &'a Mount,
    node: INodeNo,
    is_shared: bool,
}

impl Drop for Fitting<'_> {
    fn drop(&mut self) {
        self.mount.with_copy(self.node, |copy| {
            copy.page_ins -= 1;
            copy.exclusive_page_ins -= u32::from(!self.is_shared);
        });
    }
}

impl Mount {
    /// Runs a page-in for these pages.
    pub(crate) async fn with_locked_pages<T>(
        self: &Arc<Self>,
        node: INodeNo,
        pages: &Range<u64>,
        page_in: impl Future<Output = T>,
    ) -> T {
        self.change_copy(node, |copy| {
            copy.locked_pages.push(pages.clone());
            copy.is_paged = true;
        });
        let answer = page_in.await;
        self.change_copy(node, |copy| {
            copy.locked_pages.extract_if(.., |other| other == pages).next();
            copy.page_ins_answered += 1;
            copy.size.unblock_writer();
        });
        answer
    }

    /// Returns if a notice is waiting for a cut, and that for these locked pages. For one page it gives the bytes
    /// from before that notice. More than one are being read ahead, and the kernel can do without them.
    pub(crate) async fn holds_up_cut(self: &Arc<Self>, node: INodeNo, pages: &Range<u64>) -> Option<Bytes> {
        let answer = |copy: &NodeCopy| {
            let size = &copy.size;
            if !size.is_cutting() || copy.heeding == 0 && size.least >= copy.goal() || size.least >= pages.end
            {
                None
            } else if pages.end - pages.start > page_bytes() {
                Some(None)
            } else if size.is(size.least) && !size.awaits_setter() && copy.most_beside(pages) == size.least {
                copy.bytes_at(pages.start).map(Some)
            } else {
                None
            }
        };
        self.until_copy(node, |copy| answer(copy).is_some()).await;
        self.with_copy(node, |copy| answer(copy)?.inspect(|_| copy.has_cut_page = true))?
    }

    pub(super) async fn cut_under_lease(self: Arc<Self>, node: INodeNo) {
        let size = self.with_copy(node, |copy| copy.goal()).unwrap_or(0);
        let needless = pin!(self.until_copy(node, |copy| !copy.awaits_cut_lease()));
        if let Either::Left(((terms, _kept), _)) =
            select(pin!(self.lease_for_cut(node, size)), needless).await
        {
            let is_goal_old = self.change_copy(node, |copy| match terms {
                CutTerms::Exclusive => {
                    copy.cut_lease = CutLease::Exclusive;
                    false
                }
                CutTerms::Shared(page) => {
                    (copy.cut_lease, copy.cut_page) = (CutLease::Shared, Some(page));
                    size == copy.goal() && !copy.has_page_to_cut()
                }
                CutTerms::Outdated => false,
            });
            if is_goal_old == Some(true) {
                self.read_again(self.nodes.inode(node), node).await;
            }
            self.until_copy(node, |copy| copy.size.cuts == 0).await;
        }
        self.change_copy(node, |copy| {
            copy.cut_page.take_if(|_| copy.size.cuts == 0 && copy.page_ins == 0);
            copy.cut_lease = CutLease::None;
        });
    }

    /// Must come before an `open` is answered. The first to read waits for the cuts that have needed no lease, and the first with
    /// `O_RDWR` for those that have needed no exclusive one.
    pub(crate) async fn add_page_user(self: &Arc<Self>, node: INodeNo, mode: OpenAccMode) {
        if mode == OpenAccMode::O_WRONLY {
            return;
        }
        let is_mapper = mode == OpenAccMode::O_RDWR;
        let alike = |copy: &NodeCopy| if is_mapper { copy.mappers } else { copy.page_users };
        self.until_copy(node, |copy| alike(copy) > 0 || copy.size.cuts == 0).await;
        self.with_copy(node, |copy| {
            (copy.page_users, copy.mappers) = (copy.page_users + 1, copy.mappers + u32::from(is_mapper))
        });
    }

    pub(crate) fn remove_page_user(self: &Arc<Self>, node: INodeNo, mode: OpenAccMode) {
        if mode != OpenAccMode::O_WRONLY {
            self.change_copy(node, |copy| {
                copy.page_users = copy.page_users.saturating_sub(1);
                copy.mappers = copy.mappers.saturating_sub(u32::from(mode == OpenAccMode::O_RDWR));
                copy.is_paged &= copy.page_users > 0;
            });
        }
    }

    /// Must come before a notice drops the pages. The next page-in would hold up a cut that has yet to reach its page.
    pub(super) async fn let_cut_end(self: &Arc<Self>, node: INodeNo) {
        let is_stuck = |it: &NodeCopy| !it.size.is_lowering() && it.lacks_cut_page(it.size.least);
        self.await_copy(node, CUT_WAIT_MAX, |it| it.size.cuts == 0 || is_stuck(it)).await;
        self.until_copy(node, |it| !it.cut_needs_only_time()).await;
        self.with_copy(node, |copy| copy.cut_page = None);
    }

    /// Returns once no cut would zero any of this `data`, if others have been shown that the file has grown behind it.
    pub(crate) async fn until_cut_spares(self: &Arc<Self>, node: INodeNo, offset: u64, data: &[u8]) {
        let would_zero = |copy: &NodeCopy| {
            let kept = data.len().min(copy.size.least.saturating_sub(offset) as usize);
            copy.size.is_cutting() && copy.lags() && data[kept..].iter().any(|byte| *byte != 0)
        };
        self.until_copy(node, |copy| !would_zero(copy)).await;
    }

    pub(crate) fn is_cutting(&self, node: INodeNo) -> bool {
        self.with_copy(node, |copy| copy.size.is_cutting()) == Some(true)
    }

    /// Waits until the kernel has cut its pages down to the last smaller size that it was given.
    pub(crate) async fn await_cut(self: &Arc<Self>, node: INodeNo) {
        self.until_copy(node, |copy| !copy.size.is_cutting()).await;
    }

    /// Whether the kernel's size may be above this one.
    pub(crate) fn may_have_more(&self, node: INodeNo, size: u64) -> bool {
        self.with_copy(node, |copy| copy.size.most > size) == Some(true)
    }

    /// Must come before a page-in is answered with `data`. Returns whether it may be.
    ///
    /// The kernel fills the pages of a read that `is_short` up with zeroes, and shows those as far as its size
    /// goes. And a write-back zeroes a page beyond the kernel's size.
    pub(crate) async fn fit_size(
        self: &Arc<Self>,
        node: INodeNo,
        pages: &Range<u64>,
        data: &Bytes,
        is_shared: bool,
    ) -> bool {
        let (inode, end) = (self.nodes.inode(node), pages.start + data.len() as u64);
        let is_short = end < pages.end;
        if !self.check_program(node).await.unwrap_or(false) {
            return false;
        }
        // An exclusive lease can be taken before the mount has caught up with the notices that it has missed.
        let knows_end =
            || self.with_copy(node, |copy| data.is_empty() || copy.attrs.size >= end) != Some(false);
        if !knows_end() || self.with_copy(node, |copy| copy.lag.is_out_of_touch) == Some(true) {
            self.read_again(inode, node).await;
            if !knows_end() {
                return false;
            }
        }
        let fitting = self.with_copy(node, |copy| {
            copy.page_ins += 1;
            copy.exclusive_page_ins += u32::from(!is_shared);
            copy.size.overtake_writer();
            if is_shared && is_short && !data.is_empty() && (copy.size.most > end || copy.size.cuts > 0) {
                let start = end - end % page_bytes();
                let bytes = data.slice((start - pages.start) as usize..);
                copy.cut_page =
                    Some(CutPage { start, bytes, reference: self.client.refer(inode, Flags::PAGES) });
            }
            Fitting { mount: self, node, is_shared }
        });
        let is_outdated = |copy: &NodeCopy| is_short && copy.attrs.size > end;
        let fits = |copy @ NodeCopy { size, attrs, .. }: &NodeCopy| {
            (size.least >= end.min(attrs.size) || size.is_cutting())
                && (!is_short
                    || copy.most_beside(pages) <= end && !size.awaits_setter()
                    || size.has_given_up())
        };
        let is_recalled = |copy: &NodeCopy| is_short && copy.size.most > end && copy.lacks_cut_page(end);
        self.await_copy(node, FIT_MAX, |copy| fits(copy) || is_outdated(copy) || is_recalled(copy)).await;
        drop(fitting);
        let finish = |copy: &mut NodeCopy| {
            copy.cut_page.take_if(|_| copy.size.cuts == 0);
            copy.has_cut_page |= copy.size.is_cutting() && copy.size.least < end;
            fits(copy) && !is_outdated(copy)
        };
        self.change_copy(node, finish) != Some(false)
    }

    pub(super) async fn end_cut(self: &Arc<Self>, node: INodeNo) {
        self.with_copy(node, |copy| copy.cut_page = None);
        while self.with_copy(node, |copy| std::mem::take(&mut copy.has_cut_page)) == Some(true) {
            self.drop_cut_page(node).await;
        }
        self.change_copy(node, |copy| {
            (copy.size.cuts, copy.cut_page) = (copy.size.cuts.saturating_sub(1), None)
        });
    }
}

impl NodeCopy {
    /// A cut zeroes a cached page in place, also for a pipe that has been given that page. So the pages are dropped first.
    pub(super) fn may_cut(&self) -> bool {
        let has_bytes = self.page_ins > 0 && !self.lacks_cut_page(self.goal());
        self.recalls == 0 && !self.lacks_cut_lease() && (has_bytes || !self.is_cut_put_off())
    }

    /// A page that lies wholly beyond the new end is answered without a lease.
    pub(super) fn cut_needs_lease(&self) -> bool {
        self.page_users > 0 && !self.goal().is_multiple_of(page_bytes()) && !self.heeds_cut_in_turn()
    }

    fn lacks_cut_lease(&self) -> bool {
        self.cut_needs_lease() && !self.has_cut_lease()
    }

    /// A second cut may be what lets the page-in go that holds up the first.
    fn has_cut_lease(&self) -> bool {
        self.cut_lease == CutLease::Exclusive
            || (self.cut_lease == CutLease::Shared || self.size.cuts > 0) && self.has_page_to_cut()
    }

    fn has_page_to_cut(&self) -> bool {
        self.kept_page().is_some_and(|page| page.start + page.bytes.len() as u64 == self.goal())
    }

    /// A page that could take a store is never served from memory.
    fn kept_page(&self) -> Option<&CutPage> {
        self.cut_page.as_ref().filter(|page| self.mappers == 0 && page.reference.is_sure())
    }

    /// Whether a cut is under way, and each page-in that could hold it up is answered from memory.
    fn cut_needs_only_time(&self) -> bool {
        let size = &self.size;
        size.cuts > 0
            && self.kept_page().is_some()
            && (size.is_lowering() || size.is(size.least))
            && !size.awaits_setter()
            && size.blocked_writer.is_none()
    }

    fn awaits_cut_lease(&self) -> bool {
        self.lacks_cut_lease() && self.due_step() == Some(Step::Lower)
    }

    /// Must follow every change. Returns whether the lease must be [sought](Mount::cut_under_lease) from now on.
    pub(super) fn follow_cut_lease(&mut self) -> bool {
        let seeks = self.cut_lease == CutLease::None && self.awaits_cut_lease();
        if seeks {
            self.cut_lease = CutLease::Sought;
        }
        seeks
    }

    /// No raise can come until that page-in is answered, which may be waiting for whoever needs the raise.
    pub(super) fn is_cut_behind_page(&self) -> bool {
        self.size.is_cutting() && !self.locked_pages.is_empty()
    }

    fn is_cut_put_off(&self) -> bool {
        let meets_page_in = self.locked_pages.iter().any(|pages| pages.end > self.goal());
        meets_page_in && !self.heeds_cut_in_turn() && !self.has_cut_lease()
    }

    /// Whether a cut to `size` meets a page-in that needs bytes which the mount does not have.
    pub(super) fn lacks_cut_page(&self, size: u64) -> bool {
        let end = size.next_multiple_of(page_bytes());
        size < end
            && self.locked_pages.iter().any(|pages| pages.contains(&size))
            && self.exclusive_page_ins == 0
            && self.cut_lease != CutLease::Exclusive
            && self.bytes_at(end - page_bytes()).is_none()
    }

    /// Whether the kernel has a notice's size, or a larger one that it cannot give up before that notice is confirmed. Without
    /// a hold, a rival truncation or an `unlink` here may have the inode's lock, and be waiting for the leader.
    pub(super) fn has_noticed_size(&self, leaves_doubts: bool) -> bool {
        let (size, goal) = (&self.size, self.goal());
        let is_locked =
            size.is_being_set || size.failures > 0 || self.has_barrier && !self.locked_pages.is_empty();
        let is_put_off = is_locked && !self.is_held()
            || self.is_cut_put_off() && !size.is_lowering()
            || self.awaits_cut_lease()
            || size.has_given_up();
        self.opens.all == 0
            || size.least >= goal && is_put_off
            || size.is(goal) && (leaves_doubts || !self.has_old_ends())
    }

    /// The largest size that the kernel can have while it has these locked pages. A blocked writer has yet to reach
    /// the last locked page, and so drops that before it sets its size.
    fn most_beside(&self, pages: &Range<u64>) -> u64 {
        let is_last = pages.end - pages.start <= page_bytes()
            && self.locked_pages.iter().all(|other| other.end <= pages.end);
        self.size.most.max(self.size.blocked_writer.filter(|_| !is_last).unwrap_or(0))
    }

    fn bytes_at(&self, offset: u64) -> Option<Bytes> {
        let kept = || self.kept_page().filter(|page| page.start == offset).map(|page| page.bytes.clone());
        if offset >= self.size.least { Some(Bytes::new()) } else { kept() }
    }
}
