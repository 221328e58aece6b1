//! `SEEK_DATA` and `SEEK_HOLE`.

use std::sync::Arc;

use fuser::Whence;
use sixfold_fs::ops::Seek;

use super::Position;
use crate::failure::Result;
use crate::mount::Mount;

impl Mount {
    /// Another machine saves its stores first, as it does for a read. This one would have to drop its pages for that,
    /// so it counts those that may have stores as data.
    pub(crate) async fn seek(self: Arc<Self>, from: Position, whence: Whence) -> Result<u64> {
        let wants_data = whence == Whence::Data;
        let _locked = self.count_locked_call(from.node);
        let nodes = self.nodes.of(from.inode);
        let spans = nodes.iter().filter_map(|node| self.span_of_writable_pages(*node));
        let unsaved = spans.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default();
        for node in nodes {
            // What another node has lost is reported to its own programs.
            self.await_stores(node)
                .await
                .or_else(|lost| if node == from.node { Err(lost) } else { Ok(()) })?;
        }
        Ok(self.client.seek(from.inode, Seek { from: from.offset, wants_data, unsaved }).await?)
    }
}
