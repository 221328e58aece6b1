//! Listing a directory.
//!
//! An entry's offset is its position, which depends on its name alone. So a listing keeps no state, and
//! shows exactly once every name that is there from its start to its end.

use std::sync::Arc;

use sixfold_fs::Client;
use sixfold_fs::inode::Kind;
use sixfold_fs::item::{DirEntry, Name};
use sixfold_fs::ops::Listed;
use sixfold_protocol::InodeId;

use crate::failure::Result;

/// The positions of `.` and `..`.
const HERE: u64 = 1;
const ABOVE: u64 = 2;
/// The size of the kernel's `fuse_direntplus`, without the name.
const LINE_BYTES: usize = 152;

pub(crate) struct Directories {
    client: Client,
}

impl Directories {
    pub(crate) fn new(client: Client) -> Self {
        Self { client }
    }

    /// Some of the entries after a position; none at the end.
    pub(crate) async fn list(self: Arc<Self>, dir: InodeId, after: u64) -> Result<Vec<Listed>> {
        let mut lines = self.dots(dir, after).await?;
        lines.extend(self.client.list(dir, after).await?);
        Ok(lines)
    }

    async fn dots(&self, dir: InodeId, after: u64) -> Result<Vec<Listed>> {
        let dot = |position, name, inode| Listed {
            position,
            name: Name::from_static(name),
            entry: DirEntry { inode, kind: Kind::Directory },
        };
        let mut lines = Vec::new();
        if after < HERE {
            lines.push(dot(HERE, b".", dir));
        }
        if after < ABOVE {
            lines.push(dot(ABOVE, b"..", self.client.stat(dir).await?.parent));
        }
        Ok(lines)
    }

    /// As many entries as fit in `room` bytes. Their attributes are fetched all at once, into the client's cache,
    /// for the `stat` calls that usually follow one by one. The kernel would not keep attributes, so it gets none.
    pub(crate) async fn list_and_fetch(
        self: Arc<Self>,
        dir: InodeId,
        after: u64,
        mut room: usize,
    ) -> Result<Vec<Listed>> {
        let mut fits = |line: &Listed| {
            let left = room.checked_sub(LINE_BYTES + line.name.len().next_multiple_of(8));
            left.map(|left| room = left).is_some()
        };
        let mut lines = Vec::from_iter(self.dots(dir, after).await?.into_iter().take_while(&mut fits));
        lines.extend(self.client.list_with_attrs(dir, after, fits).await?);
        Ok(lines)
    }
}
