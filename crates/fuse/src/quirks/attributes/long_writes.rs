//! Cuts a long write at the edges of stripes, wherever the kernel has cut it.
//!
//! The kernel sends a call in **pieces** of 256 pages of the caller's memory, and sends the next only when the last has been
//! answered. A piece can end inside a stripe. Its last bytes cannot wait for the next piece, which may never come, and a short
//! answer would end the call. So the mount reads on in the caller's memory, and commits ahead of the kernel. It then skips
//! those bytes when they arrive.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use fuser::FileHandle;
use parking_lot::Mutex;
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::timing::CALLER_MEMORY_WAIT_MAX;
use sixfold_protocol::{IO_BYTES_MAX, STRIPE};

use super::{Landing, Mount, Syscall};
use crate::kernel::Lane;
use crate::ops::Position;
use crate::quirks::source::{Buffers, Source, request_pages};

/// By handle and thread, the offset at which a call's next piece would start. The call itself is missing if it was not seen.
#[derive(Default)]
pub(crate) struct LongWrites(Mutex<HashMap<FileHandle, HashMap<u32, Sequel>>>);

type Sequel = (u64, Option<WriteCall>);

/// How far a program's write has come. The offsets are the kernel's, also for an append that lands elsewhere.
pub(crate) struct WriteCall {
    pub(crate) landing: Landing,
    bytes: Range<u64>,
    /// The call is committed up to this offset.
    pub(crate) committed: u64,
    /// Where those bytes stop in the file.
    pub(crate) landed_end: u64,
    /// Nothing, if the call is known only by its present piece.
    rest: Option<(Syscall, Arc<Source>)>,
    /// The present piece may be neither its call's first nor its last.
    may_be_inside: bool,
}

impl WriteCall {
    /// Notes that the next `length` bytes have been committed at `start`.
    pub(crate) fn advance(&mut self, start: u64, length: u64) {
        (self.committed, self.landed_end) = (self.committed + length, start.saturating_add(length));
    }

    /// Where the next commit must stop.
    fn next_cut(&self) -> u64 {
        let most = self.committed + IO_BYTES_MAX as u64;
        if self.bytes.end <= most { self.bytes.end } else { most - most % STRIPE as u64 }
    }
}

impl Mount {
    /// The call to which a piece belongs. It must be handed to [`end_piece`](Self::end_piece) if the piece is answered in full.
    pub(crate) async fn begin_piece(
        &self,
        to: Position,
        data: &Bytes,
        (handle, has_o_append): (FileHandle, bool),
        thread: u32,
    ) -> WriteCall {
        let length = data.len() as u64;
        let sequel = self.long_writes.0.lock().get_mut(&handle).and_then(|calls| calls.remove(&thread));
        let sequel = sequel.filter(|(offset, _)| *offset == to.offset).map(|(_, call)| call);
        // Each page of a request holds at least one byte.
        let may_be_full = length >= request_pages();
        let seen =
            if may_be_full || sequel.is_some() { Syscall::of(thread, &self.client).await } else { None };
        let is_same =
            |call: &WriteCall| seen.is_none() || call.rest.as_ref().map(|it| &it.0) == seen.as_ref();
        let follows_unseen = matches!(sequel, Some(None));
        if let Some(call) = sequel.flatten().filter(is_same) {
            return call;
        }
        let mut call = WriteCall {
            landing: self.landing(to, handle, has_o_append, thread).await,
            bytes: to.offset..to.offset + length,
            committed: to.offset,
            landed_end: to.offset,
            rest: None,
            may_be_inside: may_be_full,
        };
        let Some(seen) = seen else { return call };
        let buffers = match seen.write_buffers().filter(|_| may_be_full) {
            Some(buffers) if self.may_exceed(buffers, thread, length).await => Some(buffers),
            _ => None,
        };
        call.may_be_inside = buffers.is_some();
        if let Some(buffers) = buffers.filter(|_| !follows_unseen) {
            self.find_rest(&mut call, seen, (thread, buffers), data.clone()).await;
        }
        call
    }

    /// Whether a call whose first piece has so many bytes may have more.
    async fn may_exceed(&self, buffers: Buffers, thread: u32, length: u64) -> bool {
        buffers.may_exceed(length)
            || matches!(buffers, Buffers::Submitted { .. })
                && self.read_memory(move || buffers.has_long_list(thread, length)).await == Some(true)
    }

    /// Extends a call from its first piece to all its bytes.
    async fn find_rest(
        &self,
        call: &mut WriteCall,
        seen: Syscall,
        (thread, buffers): (u32, Buffers),
        piece: Bytes,
    ) -> Option<()> {
        let offset = call.bytes.start;
        // An append's own offset means nothing, so a write at the kernel's offset would be another.
        let named = (call.landing == Landing::AtOffset).then_some(offset);
        let source = Arc::new(self.read_memory(move || Source::new(thread, buffers, named)).await??);
        call.may_be_inside = source.fills_a_request(piece.len() as u64);
        let own = call.may_be_inside.then(|| source.clone())?;
        // A thread in `write` may also be writing other bytes, for a stacked file system or to dump core.
        let measure = move || own.length_from(offset).filter(|_| own.read(0..piece.len() as u64) == piece);
        call.bytes.end = call.bytes.end.max(offset + self.read_memory(measure).await??);
        call.rest = Some((seen, source));
        Some(())
    }

    /// The bytes to commit next, unless the piece that starts at `offset` has been committed in full.
    pub(crate) async fn next_part(&self, call: &mut WriteCall, offset: u64, piece: &Bytes) -> Option<Bytes> {
        let (start, piece_end) = (call.committed, offset + piece.len() as u64);
        if start >= piece_end {
            return None;
        }
        let sent = piece.slice((start - offset) as usize..);
        let Some((_, source)) = call.rest.clone().filter(|_| piece_end <= call.bytes.end) else {
            return Some(sent);
        };
        let end = call.next_cut();
        if end <= piece_end {
            return Some(sent.slice(..(end - start) as usize));
        }
        let unsent = piece_end - call.bytes.start..end - call.bytes.start;
        let Some(ahead) = self.read_memory(move || source.read(unsent)).await else { return Some(sent) };
        if piece_end + (ahead.len() as u64) < end {
            // The kernel stops at the same bad address.
            call.bytes.end = piece_end + ahead.len() as u64;
        }
        Some([&sent[..], &ahead].concat().into())
    }

    /// Notes that the kernel may now send a piece of this call that starts at `offset`.
    pub(crate) fn end_piece(&self, call: WriteCall, offset: u64, handle: FileHandle, thread: u32) {
        let may_go_on = if call.rest.is_some() { offset < call.bytes.end } else { call.may_be_inside };
        if may_go_on {
            let sequel = (offset, call.rest.is_some().then_some(call));
            self.long_writes.0.lock().entry(handle).or_default().insert(thread, sequel);
        }
    }

    /// Forgets the calls on a handle that has been closed.
    pub(crate) fn forget_writes(&self, handle: FileHandle) {
        self.long_writes.0.lock().remove(&handle);
    }

    /// Runs `read`, which looks at a caller's memory.
    pub(crate) async fn read_memory<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        self.proc.look(Lane::Memory, CALLER_MEMORY_WAIT_MAX, read).await
    }
}
