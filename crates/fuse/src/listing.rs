//! Listing a directory.
//!
//! An entry's offset is its position, which depends on its name alone. So a listing keeps no state, and
//! shows exactly once every name that is there from its start to its end.

use std::sync::Arc;

use fuser::{FileAttr, FopenFlags, INodeNo};
use futures::future::join_all;
use sixfold_proto::InodeId;
use sixfold_proto::head::Kind;
use sixfold_proto::item::{Entry, Name};
use sixfold_proto::op::Listed;

use crate::failure::Result;
use crate::files::Opened;
use crate::mount::Mount;

/// The positions of `.` and `..`.
const HERE: u64 = 1;
const ABOVE: u64 = 2;
/// The size of the kernel's `fuse_direntplus`, without the name.
const LINE_BYTES: usize = 152;

impl Mount {
    pub(crate) async fn open_dir(self: Arc<Self>, dir: InodeId) -> Result<Opened> {
        Ok(Opened { handle: self.make_handle(dir), flags: FopenFlags::empty() })
    }

    /// Some of the entries after a position; none at the end.
    pub(crate) async fn list(self: Arc<Self>, dir: InodeId, after: u64) -> Result<Vec<Listed>> {
        let dot = |position, name, inode| Listed {
            position,
            name: Name::from_static(name),
            entry: Entry { inode, kind: Kind::Directory },
        };
        let mut lines = Vec::new();
        if after < HERE {
            lines.push(dot(HERE, b".", dir));
        }
        if after < ABOVE {
            lines.push(dot(ABOVE, b"..", self.client.stat(dir).await?.parent));
        }
        lines.extend(self.client.list(dir, after).await?);
        Ok(lines)
    }

    /// As many entries as fit in `room` bytes, with their attributes. These are fetched all at once,
    /// and stay in the client's cache for the `stat` calls that usually follow one by one.
    pub(crate) async fn list_with_attrs(
        self: Arc<Self>,
        dir: InodeId,
        after: u64,
        room: usize,
    ) -> Result<Vec<(Listed, Option<FileAttr>)>> {
        let fitting = self.clone().list(dir, after).await?.into_iter().scan(room, |room, line| {
            *room = room.checked_sub(LINE_BYTES + line.name.len().next_multiple_of(8))?;
            Some(line)
        });
        if self.client.is_in_a_rush(dir) {
            return Ok(fitting.map(|line| (line, None)).collect());
        }
        Ok(join_all(fitting.map(|line| self.with_attrs(line))).await)
    }

    /// A file that cannot be reached, or has just gone, is still listed. A directory's attributes are
    /// kept from the kernel, which would make a node of them.
    async fn with_attrs(&self, line: Listed) -> (Listed, Option<FileAttr>) {
        let inode = line.entry.inode;
        let attrs = if line.position > ABOVE { self.client.stat(inode).await.ok() } else { None };
        match attrs.filter(|_| !inode.is_directory()) {
            Some(attrs) => (line, Some(self.node_attr(INodeNo(inode.0), inode, attrs).await)),
            None => (line, None),
        }
    }
}
