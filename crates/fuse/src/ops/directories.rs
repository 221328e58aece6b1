//! Listing a directory.
//!
//! An entry's offset is its position, which depends on its name alone. So a listing keeps no state, and
//! shows exactly once every name that is there from its start to its end.

use std::sync::Arc;

use sixfold_fs::inode::Kind;
use sixfold_fs::item::{DirEntry, Name};
use sixfold_fs::ops::Listed;
use sixfold_protocol::InodeId;

use crate::failure::Result;
use crate::mount::Mount;

/// The positions of `.` and `..`.
const HERE: u64 = 1;
const ABOVE: u64 = 2;

impl Mount {
    /// Some of the entries after a position; none at the end.
    pub(crate) async fn list(self: Arc<Self>, dir: InodeId, after: u64) -> Result<Vec<Listed>> {
        let parent = if after < ABOVE { self.client.stat(dir).await?.parent } else { dir };
        let mut lines = dots(dir, parent, after);
        lines.extend(self.client.list_mending(dir, after).await?);
        Ok(lines)
    }
}

/// Those of `.` and `..` that come after a position.
pub(crate) fn dots(dir: InodeId, parent: InodeId, after: u64) -> Vec<Listed> {
    let both: [(_, &'static [u8], _); 2] = [(HERE, b".", dir), (ABOVE, b"..", parent)];
    let dot = |(position, name, inode)| Listed {
        position,
        name: Name::from_static(name),
        entry: DirEntry::new(inode, Kind::Directory),
    };
    both.into_iter().filter(|(position, ..)| *position > after).map(dot).collect()
}
