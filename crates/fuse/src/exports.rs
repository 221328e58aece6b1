//! File handles, by which an NFS server opens a file without its name.
//!
//! A handle holds a node's number, which is the inode's id, and its generation. So it means the same on every mount. If the
//! kernel lacks that node, it looks up `.` in it. For a directory it then looks up `..` until it meets one that it has.

use std::ffi::OsStr;
use std::sync::Arc;
use std::time::Instant;

use fuser::{Errno, FileAttr, INodeNo};
use sixfold_fs::ops::ListPointers;
use sixfold_fs::{DEPTH_MAX, Detail, Found};
use sixfold_protocol::InodeId;

use crate::failure::Result;
use crate::mount::Mount;
use crate::ops::Place;

/// Whether a lookup is for a handle. No path leads to one of these.
pub(crate) fn is_for_handle(name: &OsStr) -> bool {
    name == "." || name == ".."
}

impl Mount {
    /// A handle passes by the permissions of the directories above it, so a root that is squashed gets none.
    pub(crate) async fn lookup_handle(self: Arc<Self>, at: Place, thread: u32) -> Result<FileAttr> {
        let (began, is_own) = (Instant::now(), at.name == ".");
        let inode = if is_own { at.dir } else { self.client.stat(at.dir).await?.parent };
        let may_exist = (InodeId::ROOT..InodeId::END).contains(&inode)
            && !inode.is_counter()
            && usize::from(inode.set().0) < self.client.sets();
        let is_top = inode == self.nodes.top;
        if !may_exist
            || self.squashes_root
            || is_top && is_own
            || !is_top && !self.is_below_top(inode).await?
        {
            return Err(Errno::ESTALE.into());
        }
        let attrs = self.client.stat(inode).await?;
        if attrs.links == 0 {
            return Err(Errno::ESTALE.into());
        }
        let node = match is_own {
            true => self.nodes.lock().enter_unnamed(inode, Some(at.node), attrs.parent),
            false => self.nodes.lock().enter_above(at.node, inode, attrs.parent),
        };
        if node == INodeNo::ROOT {
            return Ok(self.entry_reply(node, inode, attrs, began));
        }
        let found = Found { inode, stamp: Default::default(), attrs, detail: Detail::Attrs };
        self.lookup_reply(node, found, began, thread).await
    }

    /// Whether a name leads to an inode from the top of this mount.
    async fn is_below_top(&self, inode: InodeId) -> Result<bool> {
        if self.nodes.top == InodeId::ROOT {
            return Ok(true);
        }
        for pointer in self.client.apply(inode, ListPointers(0)).await?.pointers {
            let mut dir = pointer.dir;
            for _ in 0..DEPTH_MAX {
                if dir == self.nodes.top {
                    return Ok(true);
                } else if dir == InodeId::ROOT {
                    break;
                }
                dir = self.client.stat(dir).await?.parent;
            }
        }
        Ok(false)
    }
}
