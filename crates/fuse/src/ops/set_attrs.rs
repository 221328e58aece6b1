//! `chmod`, `chown`, `truncate` and `utimensat`.

use std::sync::Arc;
use std::time::Instant;

use fuser::{Errno, FileAttr, FileHandle, INodeNo};
use sixfold_fs::Client;
use sixfold_fs::inode::Attrs;
use sixfold_fs::ops::{Allocate, EmptyInTurn, SetAttrs};
use sixfold_protocol::InodeId;
use sixfold_protocol::reference::Flags;

use super::Position;
use crate::caller::Requester;
use crate::failure::Result;
use crate::mount::Mount;
use crate::notices::Truncation;
use crate::order::Lock;

const SET_GROUP_ID: u16 = 0o2000;

impl Mount {
    pub(crate) async fn set_attrs(
        self: Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        mut changes: SetAttrs,
        handle: Option<FileHandle>,
        caller: Requester,
    ) -> Result<FileAttr> {
        if self.kernel.is_own_thread(caller.thread) {
            self.end_burst(node);
        }
        let group = self.kernels_group(node);
        // This is how `chown(-1, -1)` comes. The kernel sends the same before a write that must drop the bits too.
        changes.drop_set_id |= changes == SetAttrs::default() && !inode.is_directory();
        let change = async {
            if let Some(group) =
                group.filter(|_| caller.uid != 0 && changes.mode.is_some_and(|it| it & SET_GROUP_ID == 0))
            {
                self.check_group(inode, node, group, caller).await?;
            }
            let mut _claim = None;
            if changes.size.is_some() && handle.is_none() {
                _claim = self.claim(inode, &self.client.permissions(inode).await?, Flags::WRITES).await?;
            }
            let _change = match changes.size {
                Some(size) => Some(
                    self.begin_truncation(node, size, self.may_have_more(node, size), caller.thread).await?,
                ),
                // A later write-back of earlier stores would move the time again.
                None if changes.mtime.is_some() => self.save_stores(node).await.map(|()| None)?,
                None => None,
            };
            if let Some((size, handle)) = changes.size.zip(handle) {
                let truncation = self.truncation(node, handle, size, caller.thread).await;
                if truncation != Truncation::Programs {
                    let at = Position { inode, node, offset: size };
                    return self.keep_size(at, truncation, caller).await;
                }
            }
            let set = async |client: Client| match (changes.size, handle) {
                // This is how `O_TRUNC` comes.
                (Some(0), None) => {
                    client
                        .empty_in_turn(inode, EmptyInTurn { set: changes, own: self.left_empty_at(node) })
                        .await
                }
                _ => client.set_attrs(inode, changes).await,
            };
            let attrs = self.act(caller, set).await?;
            self.note_own_change(node, &attrs);
            Ok(attrs)
        };
        let lock = if changes.size.is_some() { Lock::WriteBacks } else { Lock::Inode };
        lock.is_held_by(self.set_attrs_reply(inode, node, caller.thread, change)).await
    }

    /// Fails if the kernel may have stripped a set-group-id bit because the caller is not in an `old_group`.
    async fn check_group(
        self: &Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        old_group: u32,
        caller: Requester,
    ) -> Result<()> {
        let began = Instant::now();
        let attrs = self.client.permissions(inode).await?;
        if attrs.gid != old_group && caller.is_in(attrs.gid) && !caller.is_in(old_group) {
            self.give_permissions_before_refusal(inode, node, &attrs, began).await;
            return Err(Errno::ESTALE.into());
        }
        Ok(())
    }

    /// Answers a truncation that may be the kernel's own, and so must not resize the file.
    async fn keep_size(
        self: &Arc<Self>,
        at: Position,
        truncation: Truncation,
        caller: Requester,
    ) -> Result<Attrs> {
        let attrs = self.client.stat(at.inode).await?;
        match (truncation, attrs.size == at.offset) {
            (Truncation::Unknown, true) => {
                // A truncation moves the times even if the size stays. On a local disk, so may a write that fails.
                let nothing = Allocate { bytes: 0..0, zero: true, keep_size: true };
                self.act(caller, async |client| client.allocate(at.inode, nothing.clone()).await).await?;
                Ok(self.client.stat(at.inode).await?)
            }
            (Truncation::Unknown, false) => Err(self.correct_end(at.inode, at.node).await),
            (_, true) => Ok(attrs),
            (_, false) => Err(Errno::ESTALE.into()),
        }
    }
}
