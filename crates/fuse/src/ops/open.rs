//! Opening files and directories.

use std::sync::Arc;

use fuser::{FileHandle, FopenFlags, INodeNo, OpenFlags};
use sixfold_fs::{Error, Rights};
use sixfold_protocol::InodeId;

use crate::caller::Requester;
use crate::failure::Result;
use crate::kernel;
use crate::mount::Mount;
use crate::quirks::uses_size;

/// The kernel's `__FMODE_EXEC`, which marks the open of a program that is to be run.
const OPEN_TO_RUN: i32 = 0x20;

impl Mount {
    /// Opens a file or a directory.
    pub(crate) async fn open(
        self: Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        flags: OpenFlags,
        caller: Requester,
    ) -> Result<(FileHandle, FopenFlags)> {
        if inode.is_directory() {
            let following = self.follow_open(inode, node, flags, caller).await;
            match self.prepare_open(inode, node, flags, caller).await {
                // The directory has been replaced since the lookup, and has nothing left to protect. `ESTALE` would use
                // up the kernel's one retry.
                Ok(()) | Err(Error::Gone(_)) => {}
                Err(error) => return Err(error.into()),
            }
            self.tree.open_directory(node, caller.thread)?;
            return Ok((self.handles.open(inode, flags, caller.into(), following), FopenFlags::empty()));
        }
        // This keeps the file while the checks take their time. After `ESTALE`, the kernel looks the name up again.
        let _open = self.client.open_found(inode, self.tree.age_of_lookup(caller.thread, node)).await?;
        let following = self.follow_open(inode, node, flags, caller).await;
        // From here on, an append keeps the kernel's size right for the new reader.
        self.pages.note_open(node, flags);
        self.wait_for_copier(inode, node).await;
        let prepared = self.prepare_open(inode, node, flags, caller).await;
        prepared.inspect_err(|_| self.pages.note_release(node, flags))?;
        Ok((self.handles.open(inode, flags, caller.into(), following), kernel::OPEN_FLAGS))
    }

    /// Checks that the caller may open the inode. Later reads and writes rest on this check.
    async fn prepare_open(
        &self,
        inode: InodeId,
        node: INodeNo,
        flags: OpenFlags,
        caller: Requester,
    ) -> sixfold_fs::Result<()> {
        let attrs = self.client.permissions(inode).await?;
        self.act(caller, async |client| client.check_access(inode, &attrs, rights_to_open(flags))).await?;
        self.give_permissions(inode, node, &attrs, caller.thread).await;
        if uses_size(inode, flags) {
            self.size_open(inode, node, caller.thread).await?;
        }
        Ok(())
    }

    /// The kernel goes on to ask for the file's attributes, and so learns of any change from before the watch.
    pub(super) async fn open_created(
        &self,
        inode: InodeId,
        node: INodeNo,
        flags: OpenFlags,
        caller: Requester,
    ) -> FileHandle {
        self.pages.note_open(node, flags);
        self.wait_for_copier(inode, node).await;
        let following = self.follow_open(inode, node, flags, caller).await;
        if uses_size(inode, flags) {
            self.size_later(inode, node);
        }
        self.handles.open(inode, flags, caller.into(), following)
    }
}

pub(super) fn rights_to_open(flags: OpenFlags) -> Rights {
    match flags.0 & libc::O_ACCMODE {
        _ if flags.0 & OPEN_TO_RUN != 0 => Rights::EXECUTE,
        libc::O_RDONLY if flags.0 & libc::O_TRUNC == 0 => Rights::READ,
        libc::O_WRONLY => Rights::WRITE,
        _ => Rights::READ | Rights::WRITE,
    }
}
