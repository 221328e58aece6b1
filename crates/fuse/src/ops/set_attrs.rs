//! `chmod`, `chown`, `truncate` and `utimensat`.

use std::sync::Arc;

use fuser::{Errno, FileAttr, FileHandle, INodeNo};
use sixfold_fs::Client;
use sixfold_fs::inode::Attrs;
use sixfold_fs::ops::{Allocate, EmptyInTurn, SetAttrs};
use sixfold_protocol::InodeId;

use super::Position;
use crate::caller::Requester;
use crate::failure::Result;
use crate::mount::Mount;
use crate::quirks::Truncation;

impl Mount {
    pub(crate) async fn set_attrs(
        self: Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        mut changes: SetAttrs,
        handle: Option<FileHandle>,
        caller: Requester,
    ) -> Result<FileAttr> {
        // This is how `chown(-1, -1)` comes. The kernel sends the same before a write that must drop the bits too.
        changes.drop_set_id |= changes == SetAttrs::default() && !inode.is_directory();
        if changes.size.is_some() {
            self.journals.guard(inode, || self.tree.database_name(node)).await?;
        }
        let change = async {
            if let Some((size, handle)) = changes.size.zip(handle) {
                let truncation = self.truncation(node, handle, size, caller.thread).await;
                if truncation != Truncation::Programs {
                    let at = Position { inode, node, offset: size };
                    return Ok((self.keep_size(at, truncation, caller).await?, false));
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
            self.tell_siblings(inode, node).await;
            Ok((attrs, changes.size.is_some()))
        };
        self.pages.note_truncating(node, changes.size.is_some());
        let reply = self.set_attrs_reply(inode, node, caller.thread, change).await;
        self.pages.note_truncating(node, false);
        reply
    }

    /// Answers a truncation that may be the kernel's own, and so must not resize the file.
    async fn keep_size(&self, at: Position, truncation: Truncation, caller: Requester) -> Result<Attrs> {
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
