//! Reads that bypass the page cache.

use std::sync::Arc;

use bytes::Bytes;
use fuser::{Errno, FileHandle, PollEvents};
use sixfold_fs::Capacity;
use sixfold_protocol::{IO_BYTES_MAX, InodeId};

use super::Position;
use crate::failure::Result;
use crate::mount::Mount;
use crate::order::Lock;

impl Mount {
    /// Reads into a thread's buffer.
    pub(crate) async fn read(
        self: Arc<Self>,
        from: Position,
        length: u32,
        (handle, thread): (FileHandle, u32),
    ) -> Result<Bytes> {
        self.check_ring_position(from, thread, false).await?;
        let asked = from.offset..from.offset.saturating_add(length.into());
        let may_be_rest = self.rings.are_used() && self.handles.short_reads(handle).may_be_rest(&asked);
        let data = match self.fetch_for(from, length, (handle, thread)).await {
            // After an error `io_uring` would report the first part too, but leave the position before it.
            Err(_) if may_be_rest && Box::pin(self.completes_a_rings_read(from, length, thread)).await => {
                Bytes::new()
            }
            data => data?,
        };
        self.save_mapped_parts(from, &data, thread).await?;
        Ok(data)
    }

    /// Like `fetch`, but gives no bytes that `io_uring` might join to older ones.
    async fn fetch_for(
        &self,
        from: Position,
        length: u32,
        (handle, thread): (FileHandle, u32),
    ) -> Result<Bytes> {
        let (data, short_reads) = (self.fetch(from, length).await?, self.handles.short_reads(handle));
        let asked = from.offset..from.offset.saturating_add(length.into());
        let (start, is_forgotten) = (short_reads.start(&asked), short_reads.may_be_forgotten(&asked));
        if !data.is_empty()
            && (start.is_some() || is_forgotten)
            && self.rings.are_used()
            && !self.call_behind(from.node, thread).await.is_some_and(|call| call.may_read(length))
        {
            let start = start.filter(|_| !is_forgotten).ok_or(Errno::ESTALE)?;
            let whole = self.fetch(Position { offset: start, ..from }, (asked.end - start) as u32).await?;
            let rest = short_reads.rest(&asked, start, &whole).ok_or(Errno::EINTR)?;
            // Over one request's worth is not atomic anyway, and a short reply would pass for the end of the file.
            if whole.len() == IO_BYTES_MAX && start + (IO_BYTES_MAX as u64) < asked.end {
                short_reads.note(asked, &data, &self.rings);
                return Ok(data);
            }
            if !rest.is_empty() {
                short_reads.note(start..asked.end, &whole, &self.rings);
            }
            return Ok(rest);
        }
        short_reads.note(asked, &data, &self.rings);
        Ok(data)
    }

    /// A file is always ready. The kernel assumes that after `ENOSYS`, and asks no more. Until then its questions show
    /// whether anybody uses `io_uring`, which polls hundreds of times for one write.
    pub(crate) fn poll(&self, events: PollEvents) -> std::result::Result<PollEvents, Errno> {
        self.rings.note_poll(events);
        let ready =
            PollEvents::POLLIN | PollEvents::POLLRDNORM | PollEvents::POLLOUT | PollEvents::POLLWRNORM;
        if self.rings.are_used() { Err(Errno::ENOSYS) } else { Ok(ready) }
    }

    pub(crate) async fn fetch(&self, from: Position, length: u32) -> Result<Bytes> {
        self.await_stores(from.node).await?;
        Lock::Cover.is_awaited();
        let traffic = self.traffic(from.node);
        let _uncovered = traffic.reads.read().await;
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
