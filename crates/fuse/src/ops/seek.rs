//! `SEEK_DATA` and `SEEK_HOLE`.

use std::sync::Arc;

use fuser::Whence;
use sixfold_fs::ops::Seek;

use super::Position;
use crate::failure::Result;
use crate::mount::Mount;

impl Mount {
    /// Any machine saves its stores first, as for a read. If this one cannot, it counts the pages that may have some as data.
    pub(crate) async fn seek(self: Arc<Self>, from: Position, whence: Whence) -> Result<u64> {
        let wants_data = whence == Whence::Data;
        let _locked = self.begin_locked_call(from.node);
        let mut spans = Vec::new();
        for node in self.nodes.of(from.inode) {
            if !self.save_unless_refused(node).await {
                spans.extend(self.span_of_writable_pages(node));
            }
            // What another node has lost is reported to its own programs.
            self.await_stores(node)
                .await
                .or_else(|lost| if node == from.node { Err(lost) } else { Ok(()) })?;
        }
        let unsaved =
            spans.into_iter().reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default();
        Ok(self.client.seek(from.inode, Seek { from: from.offset, wants_data, unsaved }).await?)
    }
}
