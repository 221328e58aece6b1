//! A hidden directory in which each file's node has its number for a name. Through it the refresher reaches a node
//! without the privilege to open it by its handle, whatever has become of the file's names.
//!
//! The directory lies in the mount's root under a random name, and is no part of the volume. Its `GETATTR`, and so the
//! kernel's check of its permissions, fails for all but the refresher. The kernel may keep its names, since they never
//! change. It holds no directories, because the kernel would move their nodes there.

use std::sync::{Arc, mpsc};
use std::time::UNIX_EPOCH;

use fuser::{Errno, FileAttr, FileType, INodeNo};
use rustix::process::{getegid, geteuid};
use sixfold_cluster::Connection;
use sixfold_protocol::InodeId;
use sixfold_protocol::timing::PERMISSION_REFRESH_MAX;

use crate::failure::Result;
use crate::kernel::{BY_NUMBER_NAME, Goal, OPENS_HANDLES};
use crate::mount::Mount;

/// The directory's node. Inodes have lower numbers, and aliases higher ones.
pub(crate) const BY_NUMBER: INodeNo = INodeNo(InodeId::END.0);

impl Mount {
    /// Has the kernel look the directory up. That takes the root's lock, which a caller may hold when it needs a refresh.
    pub(crate) fn enter_by_number(self: Arc<Self>, connection: &Connection) {
        if *OPENS_HANDLES {
            return;
        }
        let (finish, finished) = mpsc::channel::<()>();
        connection.spawn(async move {
            let goal = Goal::Child(BY_NUMBER_NAME.as_bytes().into());
            self.refresh_within(PERMISSION_REFRESH_MAX, self.nodes.top, INodeNo::ROOT, goal).await;
            drop(finish);
        });
        _ = finished.recv();
    }

    /// Whether a lookup is of this directory or in it.
    pub(crate) fn is_by_number(&self, dir: INodeNo, name: &[u8], thread: u32) -> bool {
        dir == BY_NUMBER
            || dir == INodeNo::ROOT && name == BY_NUMBER_NAME.as_bytes() && self.kernel.is_own_thread(thread)
    }

    /// The directory's own attributes.
    pub(crate) fn stat_by_number(&self, thread: u32) -> Result<FileAttr> {
        let attr = FileAttr {
            ino: BY_NUMBER,
            size: 0,
            blocks: 0,
            atime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            crtime: UNIX_EPOCH,
            kind: FileType::Directory,
            perm: 0o100,
            nlink: 2,
            uid: geteuid().as_raw(),
            gid: getegid().as_raw(),
            rdev: 0,
            blksize: 0,
            flags: 0,
        };
        if self.kernel.is_own_thread(thread) { Ok(attr) } else { Err(Errno::EACCES.into()) }
    }

    /// The reply to such a lookup.
    ///
    /// The kernel is made to discard its attributes. With a new size or time it would drop the file's pages, and so wait for
    /// the very read that may be waiting for this. They count only if the kernel has just forgotten the node.
    pub(crate) async fn lookup_by_number(&self, dir: INodeNo, name: &[u8], thread: u32) -> Result<FileAttr> {
        let own = self.stat_by_number(thread)?;
        if dir != BY_NUMBER {
            return Ok(own);
        }
        let node = INodeNo(String::from_utf8_lossy(name).parse().map_err(|_| Errno::ENOENT)?);
        let attr = self.voided_reply(node).filter(|attr| attr.kind != FileType::Directory);
        Ok(attr.filter(|_| self.tree.enter_by_number(node)).ok_or(Errno::ENOENT)?)
    }
}
