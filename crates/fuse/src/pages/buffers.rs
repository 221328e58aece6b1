//! Finds the bytes of a direct read whose buffer is a shared mapping of a file on this mount.
//!
//! The kernel pins a buffer's pages before it sends the read, and copies the reply into them even if they have left the
//! page cache since (`invalidate_inode_pages2` ignores pins). Nothing would then write those bytes back. Every `mmap`
//! empties the cache without a request, so the mount cannot keep the pages in place, and must commit such bytes itself.

use bytes::Bytes;
use fuser::{Errno, INodeNo};
use sixfold_fs::ops::WriteBack;

use super::mappings::Mapping;
use crate::devices::Device;
use crate::failure::Result;
use crate::mount::Mount;
use crate::ops::Position;
use crate::quirks::Transfer;

impl Mount {
    /// Commits the parts of a read's reply that land in this mount's files, as far as `/proc` shows its buffers.
    pub(crate) async fn save_mapped_parts(&self, from: Position, data: &Bytes, thread: u32) -> Result<()> {
        if data.is_empty() || self.page_cache.mapped.lock().is_empty() {
            return Ok(());
        }
        Box::pin(self.find_and_save(from, data.clone(), thread)).await
    }

    async fn find_and_save(&self, from: Position, data: Bytes, thread: u32) -> Result<()> {
        let Some(call) = self.call_behind(thread).await else {
            return self.admit_hidden(from.inode, thread).await;
        };
        let (nodes, device) = (self.nodes.clone(), self.kernel.device());
        let find = move || {
            let is_of_file =
                |read: &Transfer| read.file(device).is_some_and(|file| nodes.inode(file) == from.inode);
            let reads = call.reads(thread).into_iter().flatten().filter(is_of_file);
            let mut fitting = Vec::from_iter(
                reads.filter_map(|read| mapped_parts(read, from.offset, data.clone(), device)),
            );
            // Nothing says which of the reads in an `io_submit` has sent the request.
            let is_in_doubt = fitting.len() > 1 && fitting.iter().any(|parts| !parts.is_empty());
            (!is_in_doubt).then(|| fitting.pop().unwrap_or_default())
        };
        let Some(parts) = self.read_memory(find).await.ok_or(Errno::EINTR)? else {
            return self.admit_hidden(from.inode, thread).await;
        };
        for (file, part) in parts {
            let (inode, mut changes) = (self.nodes.inode(file), Vec::new());
            let mut nodes = self.nodes.of(inode);
            nodes.retain(|node| self.page_cache.mapped.lock().contains(node));
            for node in nodes {
                changes.push(self.begin_write(node, Some(part.offset), part.data.len() as u64).await);
            }
            // A dead node saves nothing, and tells its programs so.
            if changes.iter().any(Result::is_ok) {
                self.client.confirm_read().await?;
                self.client.apply(inode, part).await?;
            }
        }
        Ok(())
    }
}

/// Where the `data` from this `offset` of a read lands in shared mappings, by the kernel's numbers for their files.
/// This reads `/proc`, which may wait for the mount, so no task may call it.
fn mapped_parts(
    read: Transfer,
    offset: u64,
    mut data: Bytes,
    device: Device,
) -> Option<Vec<(INodeNo, WriteBack)>> {
    let skipped = offset.checked_sub(read.start()?)?;
    let buffers = Vec::from_iter(read.source()?.parts(skipped..skipped + data.len() as u64));
    if buffers.iter().map(|buffer| buffer.end - buffer.start).sum::<u64>() < data.len() as u64 {
        return None;
    }
    let addresses = buffers.iter().map(|it| it.start).min()?..buffers.iter().map(|it| it.end).max()?;
    let mut mappings = Mapping::at(read.thread, device, addresses)?;
    mappings.retain(|mapping| mapping.is_writable);
    let mut parts = Vec::new();
    for buffer in buffers {
        let bytes = data.split_to((buffer.end - buffer.start) as usize);
        for Mapping { addresses, offset, file, .. } in &mappings {
            let (start, end) = (buffer.start.max(addresses.start), buffer.end.min(addresses.end));
            if start < end {
                let data = bytes.slice((start - buffer.start) as usize..(end - buffer.start) as usize);
                parts.push((
                    *file,
                    WriteBack { offset: offset.saturating_add(start - addresses.start), data },
                ));
            }
        }
    }
    Some(parts)
}
