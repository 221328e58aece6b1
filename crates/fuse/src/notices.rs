//! Gives the kernel another machine's change of an inode, before anybody is shown that change.
//!
//! The kernel answers many calls from its own copy of a node's size, permissions and place, and sends no request.
//! So the mount holds a [reference](sixfold_protocol::reference) to each open file, and to each directory and
//! special file that the kernel knows. When it may no longer get their notices, it [keeps reads waiting](gaps).

mod copy;
mod cuts;
mod ends;
mod gaps;
mod holds;
mod intentions;
mod locked_calls;
mod opens;
mod permissions;
mod questions;
mod replies;
mod resize;
mod second_reads;
mod size;
mod turns;
mod uses;

use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::INodeNo;
use futures::StreamExt;
use futures::future::{join, join_all};
use sixfold_fs::inode::Attrs;
use sixfold_fs::{ASKS_FOR_CUTS, ASKS_FOR_HOLDS, News, Notice};
use sixfold_protocol::InodeId;
use sixfold_protocol::reference::Flags;

pub(crate) use self::copy::NodeCopy;
pub(crate) use self::intentions::Truncation;
pub(crate) use self::locked_calls::LockedCall;
pub(crate) use self::opens::{Following, claim_of, flags_to_extend};
pub(crate) use self::resize::Extender;
pub(crate) use self::turns::{Ticket, Turns};
pub(crate) use self::uses::Uses;
use crate::mount::Mount;

/// A cut may be waiting for a page-in, and that for this very notice.
const CUT_WAIT_MAX: Duration = Duration::from_millis(100);

impl Mount {
    pub(crate) async fn heed_notices_for_ever(self: Arc<Self>) {
        let mut notices = self.client.notices();
        while let Some(notice) = notices.next().await {
            let nodes = self.nodes.of(notice.inode);
            if let News::Changed { concerns, value: Some(attrs), seq } = &notice.news {
                if self.client.seen(notice.inode) >= Some(*seq) {
                    // It has come late, and an answer has overtaken it on the way here.
                    continue;
                }
                // This keeps the notices in order, among themselves and with the answers to calls.
                for &node in &nodes {
                    self.with_copy(node, |copy| copy.learn_from_notice(attrs, *concerns, *seq));
                }
            }
            if matches!(notice.news, News::OutOfTouch) {
                nodes.iter().for_each(|&node| self.lose_touch(node, Some(Instant::now())));
            }
            self.client.spawn(self.clone().heed(notice, nodes));
        }
    }

    /// The notice is confirmed when this returns.
    async fn heed(self: Arc<Self>, notice: Notice, nodes: Vec<INodeNo>) {
        let (inode, nodes) = (notice.inode, nodes.into_iter());
        match notice.news {
            News::Changed { value: None, .. } => {}
            News::Changed { concerns, .. } => {
                join_all(nodes.map(|node| self.heed_change(inode, node, concerns))).await;
            }
            News::Announced(Flags::PLACE) => {
                _ = join_all(nodes.map(|node| self.follow_if_moved(inode, node))).await
            }
            News::Announced(question @ (ASKS_FOR_HOLDS | ASKS_FOR_CUTS)) => {
                _ = join_all(nodes.map(|node| self.heed_turn(node, question))).await
            }
            News::Announced(flag) => self.heed_question(inode, flag).await,
            News::OutOfTouch => _ = join_all(nodes.map(|node| self.drop_recalled_pages(node))).await,
            News::Review { after_gap } => {
                let began = Instant::now();
                if let Ok(attrs) = self.client.review(inode).await
                    && after_gap
                {
                    join_all(nodes.map(|node| self.catch_up_after_gap(inode, node, &attrs, began))).await;
                }
            }
        }
    }

    /// This must wait neither for the inode's leader, nor for a call here that may be waiting for it.
    async fn heed_change(self: &Arc<Self>, inode: InodeId, node: INodeNo, concerns: Flags) {
        let is_resize = !concerns.contains(Flags::ATTRIBUTES) && !self.may_have_pages(node);
        if is_resize && self.with_copy(node, NodeCopy::heed_if_closed) == Some(true) {
            return;
        }
        // The last page is filled up with zeroes, which a larger size would show.
        if concerns.contains(Flags::PAGES) {
            self.let_cut_end(node).await;
            self.recall_shared_pages(node).await;
        }
        self.change_copy(node, |copy| copy.recalls = copy.recalls.saturating_sub(1));
        let give_size = async {
            if !self.await_copy(node, CUT_WAIT_MAX, |it| it.has_noticed_size(false)).await {
                // The barrier may be behind a write that waits for a fault. An old end that stays in doubt only has a hidden call repeated.
                self.until_copy(node, |it| it.has_noticed_size(true) || it.is_cut_behind_page()).await;
                self.fall_behind(node);
            }
        };
        join(give_size, self.heed_permissions(inode, node)).await;
        self.with_copy(node, |copy| copy.heeding = copy.heeding.saturating_sub(1));
        if inode.is_directory() {
            // The machine that moves a directory says so itself, unless it has died.
            let this = self.clone();
            self.client.spawn(async move { this.follow_if_moved(inode, node).await });
        }
    }

    /// Ends one of a copy's `recalls`.
    async fn drop_recalled_pages(self: &Arc<Self>, node: INodeNo) {
        self.recall_shared_pages(node).await;
        self.change_copy(node, |copy| copy.recalls = copy.recalls.saturating_sub(1));
    }

    async fn catch_up_after_gap(
        self: &Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        attrs: &Attrs,
        began: Instant,
    ) {
        self.compare_program(inode, node, attrs);
        _ = self.take_review(inode, node, Some(attrs), began).await;
        _ = self.give_permissions(inode, node).await;
        if inode.is_directory() {
            self.follow_if_moved(inode, node).await;
        }
    }

    /// A machine that has been silent can overwrite a running program, or have its own overwritten. The program must
    /// not go on with a mix of old and new pages, so this follows the read of each. Returns whether it may go on.
    async fn check_program(self: &Arc<Self>, node: INodeNo) -> sixfold_fs::Result<bool> {
        if self.with_copy(node, |copy| copy.opens.runners > 0) != Some(true) {
            return Ok(true);
        }
        let inode = self.nodes.inode(node);
        let attrs = self.client.stat(inode).await?;
        self.with_copy(node, |copy| {
            copy.running = copy.running.or((copy.opens.runners > 0).then_some(attrs.revision))
        });
        Ok(self.compare_program(inode, node, &attrs))
    }

    fn compare_program(self: &Arc<Self>, inode: InodeId, node: INodeNo, attrs: &Attrs) -> bool {
        let running = self.with_copy(node, |copy| copy.running).flatten();
        // The read may be older than the program's start.
        let is_intact =
            running.is_none_or(|revision| attrs.revision.wrapping_sub(revision).cast_signed() <= 0);
        if !is_intact {
            tracing::error!("{:?} was overwritten while it ran on this machine", self.handles.path(inode));
            self.kill_node(node);
        }
        is_intact
    }
}
