//! Reads that bypass the page cache.

use std::sync::Arc;

use bytes::Bytes;
use fuser::FileHandle;
use futures::future::join;
use sixfold_fs::Capacity;
use sixfold_protocol::{IO_BYTES_MAX, InodeId};

use super::Position;
use crate::failure::Result;
use crate::kernel::{behaviour, may_fill_a_request};
use crate::mount::Mount;
use crate::quirks::MAY_HAVE_RINGS;

impl Mount {
    /// Reads into a thread's buffer.
    ///
    /// A ring follows a part of a read with a request for the rest, and no answer to that is sure to be right. So a ring must not get a
    /// part: neither a short answer, nor the first of several. Only a look at the caller shows that it is none.
    pub(crate) async fn read(
        self: Arc<Self>,
        from: Position,
        length: u32,
        (handle, thread): (FileHandle, u32),
    ) -> Result<Bytes> {
        let minds_rings = *MAY_HAVE_RINGS && !self.serves_hidden_calls;
        let looks_first = self.handles.is_polled(handle)
            || minds_rings && (may_fill_a_request(length as usize) || !behaviour().moves_position);
        let look = || Box::pin(self.refuse_hidden(from.inode, thread));
        let data = if looks_first {
            let (looked, data) = Box::pin(join(look(), self.fetch(from, length))).await;
            looked.and(data)?
        } else {
            self.fetch(from, length).await?
        };
        if minds_rings && !looks_first && (1..length as usize).contains(&data.len()) {
            look().await?;
        }
        self.save_mapped_parts(from, &data, thread).await?;
        Ok(data)
    }

    async fn refuse_hidden(&self, inode: InodeId, thread: u32) -> Result<()> {
        match self.call_behind(thread).await {
            Some(_) => Ok(()),
            None => self.admit_hidden(inode, thread).await,
        }
    }

    pub(crate) async fn fetch(&self, from: Position, length: u32) -> Result<Bytes> {
        self.await_stores(from.node).await?;
        let data = self.client.read(from.inode, from.offset, IO_BYTES_MAX.min(length as usize)).await?;
        self.meter.note(|usage| usage.read_bytes += data.len() as u64);
        Ok(data)
    }

    pub(crate) async fn read_link(self: Arc<Self>, inode: InodeId) -> Result<Bytes> {
        Ok(self.client.read_link(inode).await?)
    }

    pub(crate) async fn space(self: Arc<Self>, inode: InodeId, thread: u32) -> Result<Capacity> {
        self.note_statfs(thread).await;
        Ok(sixfold_fs::quotas::space_at(&self.client, inode).await?)
    }
}
