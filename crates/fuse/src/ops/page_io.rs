//! Reads for the page cache, and its write-backs.

use std::sync::Arc;

use bytes::Bytes;
use fuser::FileHandle;

use super::Position;
use crate::failure::Result;
use crate::mount::Mount;

impl Mount {
    /// Reads for the page cache, on behalf of an open file and a thread.
    pub(crate) async fn page_in(
        self: Arc<Self>,
        from: Position,
        length: u32,
        reader: (FileHandle, u32),
    ) -> Result<Bytes> {
        self.serve_pages(from, length, reader, || self.fetch(from, length)).await
    }

    /// Commits pages that were mapped through `handle`.
    pub(crate) async fn write_back(
        self: Arc<Self>,
        to: Position,
        handle: FileHandle,
        data: Bytes,
    ) -> Result<u32> {
        let length = data.len() as u32;
        self.write_backs.commit(to, handle, data).await?;
        Ok(length)
    }
}
