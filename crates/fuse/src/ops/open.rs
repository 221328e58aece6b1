//! Opening files and directories.

use std::sync::Arc;

use fuser::{Errno, FileAttr, FileHandle, FopenFlags, INodeNo, OpenFlags};
use sixfold_fs::inode::Attrs;
use sixfold_fs::{Error, Rights};
use sixfold_protocol::InodeId;

use crate::caller::Requester;
use crate::failure::Result;
use crate::kernel;
use crate::mount::Mount;
use crate::notices::claim_of;

/// The kernel's `__FMODE_EXEC`, which marks the open of a program that is to be run.
pub(crate) const OPEN_TO_RUN: i32 = 0x20;
/// No open file that is on record has this.
const NO_HANDLE: FileHandle = FileHandle(0);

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
            let is_exempt = self.kernel.goal_of(caller.thread) == Some(kernel::Goal::Reach);
            let mut checked =
                if is_exempt { Ok(()) } else { self.check_open(inode, flags, caller).await.map(drop) };
            // A new reference catches up by itself, which is soon enough for root, whom no owner refuses.
            if checked.is_ok() && caller.uid != 0 && !is_exempt && !self.is_fixed_directory(node) {
                checked = self.catch_up_size(inode, node).await;
            }
            match checked {
                // The directory has been replaced since the lookup, and has nothing left to protect. `ESTALE` would use
                // up the kernel's one retry.
                Ok(()) | Err(Error::Gone(_)) => {}
                Err(error) => return Err(error.into()),
            }
            // A faulty writer has given a file this id. A cached write to it would lock the page that a raise needs.
            if flags.acc_mode() != fuser::OpenAccMode::O_RDONLY {
                return Err(Error::IsDirectory.into());
            }
            self.tree.open_directory(node, caller.thread)?;
            let following = self.follow_open(inode, node, flags);
            return Ok((self.handles.open(inode, caller.thread, following), self.listing_flags(node)));
        }
        // The refresher only writes pages back, and a flush might wait for the call that is waiting for it. The keeper only asks.
        if self.kernel.is_own_thread(caller.thread) || self.kernel.is_keeper(caller.thread) {
            return Ok((NO_HANDLE, kernel::OPEN_FLAGS | FopenFlags::FOPEN_NOFLUSH));
        }
        // This keeps the file while the checks take their time. After `ESTALE`, the kernel looks the name up again.
        let _open = self.client.open_found(inode, self.tree.age_of_lookup(caller.thread, node)).await?;
        let attrs = match self.check_open(inode, flags, caller).await {
            Err(Error::Sealed) => return Err(self.refusal_to_write(Errno::EPERM, caller).await.into()),
            checked => checked?,
        };
        let _claim = self.claim(inode, &attrs, claim_of(flags)).await?;
        let mut following = self.follow_open(inode, node, flags);
        self.catch_up_size(inode, node).await?;
        if flags.acc_mode() != fuser::OpenAccMode::O_RDONLY {
            // A seal that is begun from now on finds this writer.
            if self.client.permissions(inode).await?.is_closed() {
                return Err(Error::Sealed.into());
            }
            self.join_turn(node).await;
        }
        following.pages = Some(self.open_pages(node, flags).await?);
        Ok((self.handles.open(inode, caller.thread, following), kernel::OPEN_FLAGS))
    }

    /// Checks that the caller may open the inode. Later reads and writes rest on this check.
    async fn check_open(
        &self,
        inode: InodeId,
        flags: OpenFlags,
        caller: Requester,
    ) -> sixfold_fs::Result<Attrs> {
        let access = self.client.access(inode).await?;
        self.act(caller, async |client| client.check_access(inode, &access, rights_to_open(flags))).await?;
        self.check_handles_mode(&access, rights_to_open(flags), caller).await?;
        Ok(access.attrs)
    }

    pub(super) async fn open_created(
        self: &Arc<Self>,
        inode: InodeId,
        attr: FileAttr,
        flags: OpenFlags,
        caller: Requester,
    ) -> (FileAttr, FileHandle) {
        let mut following = self.follow_open(inode, attr.ino, flags);
        // The name has been made in any case. A reference that is not sure is reviewed when it can be.
        _ = self.read_for_references(inode, attr.ino).await;
        following.pages = self.open_pages(attr.ino, flags).await.ok();
        let size = following.note_creator(caller.thread).unwrap_or(attr.size);
        (FileAttr { size, ..attr }, self.handles.open(inode, caller.thread, following))
    }
}

pub(crate) fn rights_to_open(flags: OpenFlags) -> Rights {
    match flags.0 & libc::O_ACCMODE {
        _ if flags.0 & OPEN_TO_RUN != 0 => Rights::EXECUTE,
        libc::O_RDONLY if flags.0 & libc::O_TRUNC == 0 => Rights::READ,
        libc::O_WRONLY => Rights::WRITE,
        _ => Rights::READ | Rights::WRITE,
    }
}
