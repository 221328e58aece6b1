//! Reads an inode a second time, where a node's copy has refused an answer that may be the newer of the two.
//!
//! A copy prefers a notice to any read that was under way, since each later change brings a notice too. That does not hold for a
//! **late** notice, on which the servers have given up. One more read settles it: a notice is passed on only if its log entry is
//! newer than all that the client has seen, so whichever overtakes the second read is newer than the first.

use std::sync::Arc;
use std::time::Instant;

use fuser::INodeNo;
use sixfold_fs::Result;
use sixfold_fs::inode::Attrs;
use sixfold_fs::ops::StatSettled;
use sixfold_protocol::InodeId;

use super::NodeCopy;
use crate::mount::Mount;

impl Mount {
    /// Makes sure that a copy is no older than the `attrs` which it has been offered, from a read that `began` then.
    pub(super) async fn pass_late_notice(
        self: &Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        attrs: &Attrs,
        began: Instant,
    ) -> Result<()> {
        let preferred = |copy: &mut NodeCopy| {
            (copy.is_noticed_since(began) && copy.differs_from(attrs)).then_some(copy.noticed_seq)
        };
        match self.with_copy(node, preferred).flatten() {
            Some(seq) if self.client.seen(inode).is_none_or(|seen| seen > seq) => {
                Box::pin(self.read_second_time(inode, node)).await
            }
            _ => Ok(()),
        }
    }

    /// Unlike the first read, this can lower the size while this machine keeps writing.
    pub(super) async fn read_second_time(self: &Arc<Self>, inode: InodeId, node: INodeNo) -> Result<()> {
        let began = Instant::now();
        self.with_copy(node, |copy| copy.second_read = Some((began, 0)));
        let attrs = self.client.apply(inode, StatSettled).await.inspect_err(|_| self.client.doubt(inode))?;
        self.change_copy(node, |copy| copy.learn(&attrs, began));
        Ok(())
    }
}

impl NodeCopy {
    /// As far as the kernel answers from its own copy.
    pub(super) fn differs_from(&self, attrs: &Attrs) -> bool {
        let copied = |it: &Attrs| (it.size, it.mode, it.uid, it.gid);
        copied(&self.attrs) != copied(attrs)
    }
}
