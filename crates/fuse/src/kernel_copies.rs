//! Keeps the kernel's copy of each inode's mode, owner and group current.
//!
//! The kernel checks permissions by its copy before it sends a request, and for a FIFO, a socket, `access` or
//! `chdir` it sends none. It asks for fresh attributes first, but drops our answer if a write on this machine
//! has ended meanwhile (`fuse_change_attributes`). It would then go by permissions that another machine has
//! already changed. So an answer with new permissions waits until the `refresher` has seen the kernel take them.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use fuser::{FileAttr, INodeNo};
use futures::future::select;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use sixfold_protocol::InodeId;
use sixfold_protocol::identity::Permissions;

use crate::caller::Caller;
use crate::failure::Result;
use crate::mount::Mount;
use crate::refresher::{Goal, Refresher};

/// A refresh may need a lock of the kernel's that our caller holds. Such a caller keeps writers out by itself.
const REFRESH_WAIT_MAX: Duration = Duration::from_secs(1);

/// What the kernel has been told, for each of its nodes. An inode has several if it has aliases.
#[derive(Default)]
pub(crate) struct KernelCopies {
    by_inode: Mutex<FxHashMap<InodeId, Vec<KernelCopy>>>,
    pub(crate) refresher: OnceLock<Refresher>,
}

pub(crate) struct KernelCopy {
    node: INodeNo,
    /// How often the kernel has been given the node, less what it has forgotten.
    lookups: u64,
    /// The permissions in the last answer.
    told: Permissions,
    /// How often `told` has changed.
    changes: u64,
    /// The kernel is known to have taken `told`.
    is_sure: bool,
    /// The smallest size that the kernel can have.
    pub(crate) least_size: u64,
}

/// The kinds of answer that carry attributes.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Answer {
    /// It gives the kernel a node for a name. If the node is new, the kernel takes its attributes.
    Entry,
    /// It answers a `GETATTR`.
    Stat,
    /// It answers a `SETATTR`, and the kernel never drops that.
    Change,
}

impl KernelCopies {
    /// Whether the kernel has made its checks of this inode against these permissions.
    pub(crate) fn surely_has(&self, permissions: Permissions) -> bool {
        let by_inode = self.by_inode.lock();
        by_inode.get(&permissions.inode).into_iter().flatten().any(|it| it.is_sure && it.told == permissions)
    }

    pub(crate) fn forget(&self, inode: InodeId, node: INodeNo, lookups: u64) {
        self.with(inode, node, |copy| copy.lookups = copy.lookups.saturating_sub(lookups));
        let by_inode = &mut *self.by_inode.lock();
        let Some(copies) = by_inode.get_mut(&inode) else { return };
        copies.retain(|copy| copy.node != node || copy.lookups > 0);
        if copies.is_empty() {
            by_inode.remove(&inode);
        }
    }

    pub(crate) fn with<R>(
        &self,
        inode: InodeId,
        node: INodeNo,
        work: impl FnOnce(&mut KernelCopy) -> R,
    ) -> Option<R> {
        self.by_inode.lock().get_mut(&inode)?.iter_mut().find(|copy| copy.node == node).map(work)
    }

    /// If the kernel may drop this answer and keep other permissions, gives the count of changes so far.
    fn note(&self, inode: InodeId, node: INodeNo, attr: &FileAttr, answer: Answer) -> Option<u64> {
        let told = Permissions { inode, mode: attr.perm, uid: attr.uid, gid: attr.gid };
        let by_inode = &mut *self.by_inode.lock();
        let copies = by_inode.entry(inode).or_insert_with(|| Vec::with_capacity(1));
        let index = copies.iter().position(|copy| copy.node == node).unwrap_or_else(|| {
            copies.push(KernelCopy {
                node,
                lookups: 0,
                told,
                changes: 0,
                is_sure: true,
                least_size: attr.size,
            });
            copies.len() - 1
        });
        let copy = &mut copies[index];
        copy.lookups += u64::from(answer == Answer::Entry);
        if copy.told != told {
            (copy.told, copy.changes, copy.is_sure) = (told, copy.changes + 1, false);
        }
        copy.least_size = copy.least_size.min(attr.size);
        copy.is_sure |= answer == Answer::Change;
        (!copy.is_sure).then_some(copy.changes)
    }
}

impl Mount {
    /// Notes attributes that are about to be sent for `node`, when no check is going to be made by them.
    pub(crate) fn note_copy(&self, node: INodeNo, attr: &FileAttr, answer: Answer) {
        let inode = self.nodes.lock().inode(node);
        self.copies.note(inode, node, attr, answer);
    }

    /// Holds attributes back until the kernel has their permissions. An entry names its own node.
    pub(crate) async fn with_current_copy(
        self: Arc<Self>,
        caller: Caller,
        node: Option<INodeNo>,
        task: impl Future<Output = Result<FileAttr>>,
    ) -> Result<FileAttr> {
        let attr = task.await?;
        let (node, answer) = node.map_or((attr.ino, Answer::Entry), |node| (node, Answer::Stat));
        let inode = self.nodes.lock().inode(node);
        if let Some(changes) = self.copies.note(inode, node, &attr, answer)
            && !self.is_refresher(caller)
        {
            select(Box::pin(self.refresh(inode, node, changes)), pin!(self.client.sleep(REFRESH_WAIT_MAX)))
                .await;
        }
        Ok(attr)
    }

    /// Whether a request comes from the mount's own thread, which must never wait for another like it.
    pub(crate) fn is_refresher(&self, caller: Caller) -> bool {
        self.copies.refresher.get().is_some_and(|refresher| refresher.has_thread(caller.thread))
    }

    /// Brings the kernel's size down after another machine's truncation, which no notification can do.
    pub(crate) async fn refresh_size(&self, inode: InodeId, node: INodeNo, goal: Goal) {
        /// It needs no lock that our caller holds. The limit is for a pool that is full of jobs which do.
        const WAIT_MAX: Duration = Duration::from_secs(10);
        let Some(refresher) = self.copies.refresher.get() else { return };
        select(
            pin!(refresher.refresh(inode, node, self.path(inode), goal)),
            pin!(self.client.sleep(WAIT_MAX)),
        )
        .await;
    }

    async fn refresh(&self, inode: InodeId, node: INodeNo, changes: u64) {
        let Some(refresher) = self.copies.refresher.get() else { return };
        let taken = refresher.refresh(inode, node, self.path(inode), Goal::Permissions).await;
        self.copies
            .with(inode, node, |copy| copy.is_sure |= copy.changes == changes && taken == Some(copy.told));
    }
}
