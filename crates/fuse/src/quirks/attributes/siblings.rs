//! Gives a change that was made through one node of a file to that file's other open nodes.
//!
//! A hidden caller gets a node for each name, and each node has its own size and pages. No machine is sent a notice of its own
//! change, so the mount heeds it here as it would another machine's.

use std::pin::pin;
use std::sync::Arc;

use fuser::INodeNo;
use futures::channel::oneshot;
use futures::future::{join_all, select};
use sixfold_protocol::InodeId;
use sixfold_protocol::timing::NOTICE_PATIENCE;

use super::Mount;

impl Mount {
    /// Must come after a change through `node` is committed, and before it is answered.
    pub(crate) async fn tell_siblings(self: &Arc<Self>, inode: InodeId, node: INodeNo) {
        if let Some(told) = self.begin_telling(inode, node) {
            _ = told.await;
        }
    }

    /// The same for a write-back. A sibling that is telling of its own change may be waiting for these very pages, so the
    /// wait is then left to `fsync`.
    pub(crate) async fn tell_siblings_of_stores(self: &Arc<Self>, inode: InodeId, node: INodeNo) {
        let is_awaited = self.telling.lock().iter().any(|&(it, teller)| it == inode && teller != node);
        if let Some(told) = self.begin_telling(inode, node).filter(|_| !is_awaited) {
            _ = told.await;
        }
    }

    fn begin_telling(self: &Arc<Self>, inode: InodeId, node: INodeNo) -> Option<oneshot::Receiver<()>> {
        let mut siblings = self.open_nodes.of(inode);
        siblings.retain(|(sibling, _)| *sibling != node);
        if siblings.is_empty() || inode.is_directory() {
            return None;
        }
        self.telling.lock().push((inode, node));
        let (this, (finish, finished)) = (self.clone(), oneshot::channel());
        self.client.spawn(async move {
            let heed = siblings
                .into_iter()
                .map(|(sibling, has_writers)| this.heed_node(inode, sibling, has_writers));
            select(join_all(heed), pin!(this.client.sleep(NOTICE_PATIENCE.least()))).await;
            let mut telling = this.telling.lock();
            let index = telling.iter().position(|it| *it == (inode, node));
            index.into_iter().for_each(|index| _ = telling.swap_remove(index));
            drop((telling, finish));
        });
        Some(finished)
    }

    /// Whether a change through this node may be waiting for another machine or a sibling to heed it.
    pub(super) fn is_notifying(&self, inode: InodeId, node: INodeNo) -> bool {
        self.client.is_notifying(inode) || self.telling.lock().contains(&(inode, node))
    }
}
