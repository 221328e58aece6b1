//! Keeps reads from a file whose size or pages may be old, and lets them pass the [turnstile](crate::turnstile) once it has caught up.
//!
//! A file **lags** from the moment that the mount may miss one of its notices, or must let others see a size that its kernel
//! has yet to take. The turnstile stays shut while any file that is open to read lags. So it does while the kernel may have pages that
//! another call has already found cut off: a truncation reaches each kernel at its own moment, and its author's last.

use std::sync::Arc;
use std::time::Instant;

use fuser::{Errno, FileAttr, INodeNo};
use sixfold_fs::inode::{Attrs, Kind};
use sixfold_fs::ops::Phase;
use sixfold_protocol::{InodeId, WallTime};

use super::NodeCopy;
use crate::attrs::file_attr;
use crate::failure::Result;
use crate::fd_keeper::Question;
use crate::mount::Mount;
use crate::quirks::Syscall;
use crate::turnstile::Shutter;

#[derive(Default)]
pub(super) struct Lag {
    shutter: Option<Shutter>,
    /// For pages that a truncation may have cut off.
    cut_shutter: Option<Shutter>,
    /// The number of the truncation here that may be committing a smaller size.
    truncation: Option<u64>,
    truncations: u64,
    /// The mount may have missed a notice since it last read the inode.
    pub(super) is_out_of_touch: bool,
    /// It has been out of touch, and the kernel has yet to catch up.
    pub(super) is_after_gap: bool,
    /// When the mount was last told that it is out of touch. No earlier read ends that.
    doubted_at: Option<Instant>,
    /// The least size that the kernel may have had in the latest lag.
    old_end: u64,
    /// The most that it has surely had in that lag, and since when.
    raised: (u64, sixfold_protocol::Instant),
}

impl Mount {
    /// Must be followed by [`Self::drop_recalled_pages`].
    pub(super) fn lose_touch(self: &Arc<Self>, node: INodeNo, doubted_at: Option<Instant>) {
        self.change_copy(node, |copy| {
            (copy.recalls, copy.cut_page) = (copy.recalls + 1, None);
            if copy.attrs.kind == Kind::File {
                (copy.lag.is_out_of_touch, copy.lag.is_after_gap) = (true, true);
                copy.lag.doubted_at = copy.lag.doubted_at.max(doubted_at);
            }
        });
    }

    /// For a size that somebody is about to be shown, although the kernel may not have it.
    pub(super) fn fall_behind(self: &Arc<Self>, node: INodeNo) {
        self.change_copy(node, |copy| {
            if copy.size.least < copy.goal() {
                copy.begin_lag(self);
            }
        });
    }

    /// Must come before each try of a truncation, and after one that is refused.
    pub(crate) fn note_truncation(self: &Arc<Self>, node: INodeNo, may_shrink: bool) {
        self.change_copy(node, |NodeCopy { lag, .. }| {
            lag.truncations += 1;
            lag.truncation = may_shrink.then_some(lag.truncations);
        });
    }

    /// Reads an inode, unless the mount has heard of its every change.
    pub(crate) async fn read_for_references(
        self: &Arc<Self>,
        inode: InodeId,
        node: INodeNo,
    ) -> sixfold_fs::Result<()> {
        // The reference may be older than the copy.
        if self.is_in_touch(inode, node) && self.has_each_size(inode, node) != Some(false) {
            return Ok(());
        }
        let (began, read) = (Instant::now(), self.client.review(inode).await);
        Box::pin(self.take_review(inode, node, read.as_ref().ok(), began)).await?;
        read.map(drop)
    }

    /// Whether a node's copy has had each size that the client has, if that is sure of them.
    pub(super) fn has_each_size(&self, inode: InodeId, node: INodeNo) -> Option<bool> {
        let since = self.client.has_sizes_since(inode)?;
        self.with_copy(node, |copy| copy.has_sizes_since == Some(since))
    }

    pub(super) fn is_in_touch(&self, inode: InodeId, node: INodeNo) -> bool {
        self.is_sure(inode) && self.with_copy(node, |copy| copy.lag.is_out_of_touch) != Some(true)
    }

    /// Takes what a review that `began` then has found, unless it has failed.
    pub(super) async fn take_review(
        self: &Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        attrs: Option<&Attrs>,
        began: Instant,
    ) -> sixfold_fs::Result<()> {
        if !self.is_sure(inode) {
            self.lose_touch(node, None);
            self.drop_recalled_pages(node).await;
        }
        let Some(attrs) = attrs else { return Ok(()) };
        if !self.is_in_touch(inode, node) {
            // An exclusive lease may have been lost too.
            self.await_current_pages().await;
        }
        let is_refused = self.with_copy(node, |copy| {
            copy.learn(attrs, began);
            copy.differs_from(attrs)
        });
        if is_refused == Some(true) {
            self.read_second_time(inode, node).await?;
        }
        let (is_sure, since) = (self.is_sure(inode), self.client.has_sizes_since(inode));
        self.change_copy(node, |copy| {
            copy.has_sizes_since = since;
            copy.lag.is_out_of_touch &= !is_sure || Some(began) < copy.lag.doubted_at
        });
        Ok(())
    }

    /// Returns when a read that waits at the turnstile would miss no change that had returned before it began.
    pub(crate) async fn pass_turnstile(
        self: Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        Question { thread, since }: Question,
    ) -> Result<()> {
        let outgrown =
            |copy: &mut NodeCopy| (copy.lag.raised.1 > since).then_some(copy.lag.old_end..copy.attrs.size);
        let has = |copy: &NodeCopy, size: u64| copy.recalls == 0 && copy.size.least >= size.min(copy.goal());
        let is_in_touch = self.is_in_touch(inode, node);
        let may_be_cut = self.with_copy(node, |copy| copy.is_shut_for_cut()) == Some(true);
        if is_in_touch
            && !may_be_cut
            && self.with_copy(node, |copy| has(copy, u64::MAX) && outgrown(copy).is_none()) != Some(false)
        {
            return Ok(());
        }
        let call = Syscall::of(thread, &self.proc).await;
        // It goes on to ask the mount, which can give it any error.
        if call.as_ref().is_some_and(Syscall::is_plain_read) {
            return Ok(());
        }
        let read = async {
            if may_be_cut {
                self.pass_truncation(inode, node).await?;
            }
            self.read_for_references(inode, node).await
        };
        match read.await {
            Err(sixfold_fs::Error::FileLockLost(_)) => return Err(Errno::ENOLCK.into()),
            read => read?,
        }
        let size = self.with_copy(node, |copy| copy.goal()).unwrap_or(0);
        self.need_copy(node, |copy| has(copy, size)).await?;
        // `copy_file_range` has cut its length to the old end before it waited, and a count of zero would pass for the true end.
        let Some(missed) = self.with_copy(node, outgrown).flatten().filter(|it| !it.is_empty()) else {
            return Ok(());
        };
        let may_end_early = match call {
            Some(call) => {
                let start = self.read_memory(move || call.copy_start(thread)).await.flatten();
                start.is_some_and(|start| missed.contains(&start))
            }
            None => !self.serves_hidden_calls && self.worker(thread).await.is_none(),
        };
        if may_end_early { Err(Errno::EAGAIN.into()) } else { Ok(()) }
    }

    /// Returns once the kernel sends no byte that any call may have found cut off by now.
    async fn pass_truncation(self: &Arc<Self>, inode: InodeId, node: INodeNo) -> sixfold_fs::Result<()> {
        if let own @ Some(_) = self.with_copy(node, |copy| copy.lag.truncation).flatten() {
            self.until_copy(node, |copy| copy.lag.truncation != own).await;
        }
        if self.with_copy(node, |copy| copy.is_shut_for_cut()) == Some(true) {
            // If any kernel has been given the size, this is ordered behind the notice that drops the pages here.
            self.client.stat(inode).await?;
        }
        Ok(())
    }

    /// The kernel checks the keeper's permissions just before it lets it open the turnstile. An error here prevents that.
    pub(crate) fn check_keeper(&self, node: INodeNo) -> Result<()> {
        if node == INodeNo::ROOT || self.turnstile.may_be_open(self.client.now()) {
            Ok(())
        } else {
            Err(Errno::EAGAIN.into())
        }
    }

    /// The keeper passes that check by its capabilities, so the kernel is made to discard the reply.
    pub(crate) fn keepers_reply(&self, inode: InodeId, node: INodeNo) -> Result<FileAttr> {
        self.check_keeper(node)?;
        self.kernel.void_replies(node);
        let kind = if node == INodeNo::ROOT { Kind::Directory } else { Kind::File };
        Ok(file_attr(inode, &Attrs::new(kind, 0o500, WallTime(0))))
    }
}

impl NodeCopy {
    fn begin_lag(&mut self, mount: &Mount) {
        if self.lag.shutter.is_none() && self.opens.readers > 0 {
            (self.lag.old_end, self.lag.raised.0) = (self.size.least, self.size.least);
            self.lag.shutter = Some(mount.turnstile.shut());
        }
    }

    /// Must follow every change.
    pub(super) fn follow_lag(&mut self, mount: &Mount) {
        self.lag.truncation.take_if(|_| !self.size.is_being_set && !self.size.awaits_setter());
        if self.is_paged && (self.lag.truncation.is_some() || self.turn.id.phase() == Phase::Holding) {
            self.lag.cut_shutter.get_or_insert_with(|| mount.turnstile.shut());
        } else if self.recalls == 0 {
            self.lag.cut_shutter = None;
        }
        if self.lag.is_out_of_touch {
            self.begin_lag(mount);
        }
        if self.lag.is_after_gap {
            self.unfollowed_at = Some(Instant::now());
        }
        let has_caught_up = !self.lag.is_out_of_touch && self.recalls == 0 && self.size.least >= self.goal();
        let (lag, least) = (&mut self.lag, self.size.least);
        if lag.shutter.is_some() {
            lag.old_end = lag.old_end.min(least);
            lag.raised = (least, if least > lag.raised.0 { mount.client.now() } else { lag.raised.1 });
        }
        if has_caught_up || self.opens.all == 0 {
            (lag.is_out_of_touch, lag.is_after_gap) = (false, false);
        }
        lag.shutter.take_if(|_| has_caught_up || self.opens.readers == 0);
    }

    pub(super) fn lags(&self) -> bool {
        self.lag.shutter.is_some()
    }

    pub(super) fn is_shut_for_cut(&self) -> bool {
        self.lag.cut_shutter.is_some()
    }

    /// Whether a gap keeps this file's readers at the turnstile.
    pub(super) fn is_stopped_by_gap(&self) -> bool {
        self.lag.is_after_gap && self.lags()
    }
}
