//! File handles, by which an NFS server opens a file without its name.
//!
//! A handle holds a node's number, which is the inode's id, and its generation. So it means the same on every mount. If the
//! kernel lacks that node, it looks up `.` in it. For a directory it then looks up `..` until it meets one that it has.
//! A handle of a node that the kernel has brings no lookup, and is left to the [gate](crate::gate).

use std::ffi::OsStr;
use std::sync::Arc;
use std::time::Instant;

use fuser::{Errno, FileAttr, INodeNo, ReplyEntry};
use sixfold_fs::{Detail, Found};
use sixfold_protocol::InodeId;

use crate::failure::Result;
use crate::mount::Mount;
use crate::ops::Place;
use crate::reply::Reply;

/// Whether a lookup is for a handle. No path leads to one of these.
pub(crate) fn is_for_handle(name: &OsStr) -> bool {
    name == "." || name == ".."
}

/// The reply to such a lookup. Linux turns every error but `ENOMEM` into `ESTALE`, which tells a client that its file is deleted.
pub(crate) struct HandleReply(pub(crate) ReplyEntry);

impl Reply for HandleReply {
    type Value = FileAttr;

    fn succeed(self, attr: FileAttr) {
        self.0.succeed(attr);
    }

    fn fail(self, errno: Errno) {
        let is_final = [Errno::ESTALE, Errno::ENOENT, Errno::EACCES].contains(&errno);
        self.0.fail(if is_final { errno } else { Errno::ENOMEM });
    }

    fn entered(attr: &FileAttr) -> Option<INodeNo> {
        ReplyEntry::entered(attr)
    }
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
            || !is_top && self.nodes.top != InodeId::ROOT && !self.has_way_to(inode, None).await?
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
}
