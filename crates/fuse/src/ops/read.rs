//! Reads that bypass the page cache.

use std::sync::Arc;

use bytes::Bytes;
use fuser::{FileHandle, OpenFlags};
use futures::future::join;
use sixfold_fs::Capacity;
use sixfold_protocol::{IO_BYTES_MAX, InodeId};

use super::Position;
use crate::failure::Result;
use crate::kernel::behaviour;
use crate::mount::Mount;
use crate::quirks::{MAY_HAVE_RINGS, RingSigns};

impl Mount {
    /// Reads into a thread's buffer.
    ///
    /// Many programs read with `O_NONBLOCK`, which also spares a ring its poll. So the mount looks at only the first such
    /// read, and at those that a ring would get wrong. A ring remembers that flag of a registered file after it is cleared.
    pub(crate) async fn read(
        self: Arc<Self>,
        from: Position,
        length: u32,
        (handle, flags, thread): (FileHandle, OpenFlags, u32),
    ) -> Result<Bytes> {
        let signs = self.handles.ring_signs(handle);
        let may_skip_poll =
            *MAY_HAVE_RINGS && (flags.0 | self.handles.opened_with(handle)) & libc::O_NONBLOCK != 0;
        let looks_first = signs == RingSigns::Polled
            || may_skip_poll && (signs == RingSigns::Unknown || !behaviour().moves_position);
        let look = || Box::pin(self.refuse_rings_read(from.inode, handle, thread));
        let data = if looks_first {
            let (looked, data) = Box::pin(join(look(), self.fetch(from, length))).await;
            looked.and(data)?
        } else {
            self.fetch(from, length).await?
        };
        if may_skip_poll && !looks_first && (1..length as usize).contains(&data.len()) {
            look().await?;
        }
        self.save_mapped_parts(from, &data, thread).await?;
        Ok(data)
    }

    async fn refuse_rings_read(&self, inode: InodeId, handle: FileHandle, thread: u32) -> Result<()> {
        if !self.serves_hidden_calls && self.call_behind(thread).await.is_none() {
            self.admit_hidden(inode, thread).await?;
        }
        self.handles.note_ring_signs(handle, RingSigns::Cleared);
        Ok(())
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

    pub(crate) async fn space(self: Arc<Self>, thread: u32) -> Result<Capacity> {
        self.note_statfs(thread).await;
        Ok(self.client.space().await?)
    }
}
