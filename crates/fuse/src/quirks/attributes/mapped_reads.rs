//! Tells where a direct read stores into a mapped file, for the reason that [`buffers`](super::super::buffers) gives.

use bytes::Bytes;
use sixfold_protocol::InodeId;

use super::Mount;
use crate::ops::Position;
use crate::quirks::buffers::{BufferOwner, MappedPart};

/// Bytes that a read puts into a shared mapping of a file.
pub(crate) struct MappedRead {
    pub(crate) inode: InodeId,
    pub(crate) offset: u64,
    pub(crate) data: Bytes,
}

impl Mount {
    /// The parts of a read's reply that land in this mount's files, as far as `/proc` shows the thread's buffers.
    pub(crate) async fn mapped_reads(&self, from: Position, data: &Bytes, thread: u32) -> Vec<MappedRead> {
        if data.is_empty() || self.pages.writably_mapped().is_empty() {
            return Vec::new();
        }
        let parts = self.mapped_parts(from, data.len() as u64, thread).await.unwrap_or_default();
        let read = |MappedPart { of_reply, file, offset }| MappedRead {
            inode: self.tree.inode(file),
            offset,
            data: data.slice(of_reply),
        };
        parts.into_iter().map(read).collect()
    }

    async fn mapped_parts(&self, from: Position, length: u64, thread: u32) -> Option<Vec<MappedPart>> {
        let (call, tree) = (self.call_behind(from.node, thread).await?, self.tree.clone());
        let reader = BufferOwner { thread, device: tree.device()? };
        let bytes = from.offset..from.offset + length;
        let find = move || reader.mapped_parts(&call, bytes, |file| tree.inode(file) == from.inode);
        self.read_memory(find).await?
    }
}
