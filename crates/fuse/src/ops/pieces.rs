//! Cuts a long write at the edges of stripes, wherever the kernel has cut it.
//!
//! The kernel sends a call in **pieces**, each with as many pages of the caller's memory as a request holds, and each
//! only when the last has been answered. A piece can end inside a stripe, and nothing marks the last. So the mount
//! reads the call's further bytes from that memory, commits ahead of the piece in hand, and skips those bytes when their turn comes.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use fuser::{Errno, FileHandle, OpenFlags};
use futures::future::OptionFuture;
use parking_lot::Mutex;
use sixfold_protocol::hash::{HashMap, HashSet};
use sixfold_protocol::{IO_BYTES_MAX, InodeId, STRIPE};

use super::Position;
use crate::devices::Device;
use crate::failure::Result;
use crate::kernel::{behaviour, may_fill_a_request};
use crate::mount::Mount;
use crate::quirks::{Source, Syscall, Transfer};

/// A request has the `O_APPEND` of its descriptor, but neither of these.
const APPEND_FLAGS: i32 = libc::RWF_APPEND | libc::RWF_NOAPPEND;

/// One request's part of a program's write.
#[derive(Clone)]
pub(crate) struct Piece {
    pub(crate) to: Position,
    pub(crate) data: Bytes,
    pub(crate) handle: FileHandle,
    pub(crate) thread: u32,
    pub(crate) flags: OpenFlags,
    pub(crate) drop_set_id: bool,
}

impl Piece {
    pub(super) fn end(&self) -> u64 {
        self.to.offset + self.data.len() as u64
    }

    fn has(&self, flags: i32) -> bool {
        self.flags.0 & flags == flags
    }

    /// Whether a call with these of the [`APPEND_FLAGS`] appends.
    fn appends_with(&self, flags: i32) -> bool {
        if flags == 0 { self.has(libc::O_APPEND) } else { flags == libc::RWF_APPEND }
    }
}

#[derive(Default)]
pub(crate) struct LongWrites {
    /// By handle and thread, where the next piece of a call would start.
    sequels: Mutex<HashMap<(FileHandle, u32), (u64, WriteCall)>>,
    /// The first bytes of appends that may have landed, although their calls' counts leave them out.
    in_doubt: Mutex<Vec<(FileHandle, Bytes)>>,
    /// The files that have had any such write, and none since that has succeeded.
    unsettled: Mutex<HashSet<InodeId>>,
}

/// How far a program's write has come. The offsets are the kernel's, also for an append that lands elsewhere.
pub(super) struct WriteCall {
    /// It lands at the end of the file as its leader knows it.
    pub(super) is_append: bool,
    /// It is one of the many writes of a `splice` or a `sendfile`.
    pub(super) is_spliced: bool,
    /// Those that are known.
    bytes: Range<u64>,
    /// The kernel may send more than those.
    is_open_ended: bool,
    /// Where those after the first piece are.
    memory: Option<(Syscall, Arc<Source>)>,
    /// The call is committed up to this offset.
    pub(super) committed: u64,
    /// Where those bytes stop in the file.
    pub(super) landed_end: u64,
}

/// What a call's arguments add to its first piece.
#[derive(Default, PartialEq)]
struct Arguments {
    /// Of the [`APPEND_FLAGS`].
    flags: i32,
    /// If the piece fills its request, the call's buffers and how much of them the kernel will write.
    whole: Option<(Source, u64)>,
}

impl LongWrites {
    /// The call that a piece may go on with.
    pub(super) fn take_call(&self, piece: &Piece) -> Option<WriteCall> {
        let (offset, call) = self.sequels.lock().remove(&(piece.handle, piece.thread))?;
        (offset == piece.to.offset).then_some(call)
    }

    /// Keeps a call for its next piece, if it can have one.
    pub(super) fn keep_call(&self, piece: &Piece, call: WriteCall) {
        if piece.end() <= call.committed && (piece.end() < call.bytes.end || call.is_open_ended) {
            self.sequels.lock().insert((piece.handle, piece.thread), (piece.end(), call));
        }
    }

    /// Forgets the calls on a handle that has been closed.
    pub(crate) fn forget(&self, handle: FileHandle) {
        self.sequels.lock().retain(|(through, _), _| *through != handle);
        self.in_doubt.lock().retain(|(through, _)| *through != handle);
    }

    /// Notes how a commit has ended. The kernel may drop its error if it `is_later` in its call.
    pub(super) fn note_commit<T>(&self, inode: InodeId, result: &sixfold_fs::Result<T>, is_later: bool) {
        match result {
            Ok(_) => _ = self.unsettled.lock().remove(&inode),
            Err(error) if error.is_unknown() && is_later => _ = self.unsettled.lock().insert(inode),
            Err(_) => {}
        }
    }

    /// Whether a program could take a refusal to mean that nothing lies beyond its last count.
    pub(super) fn is_unsettled(&self, inode: InodeId) -> bool {
        self.unsettled.lock().contains(&inode)
    }

    /// Once a call has written anything, the kernel drops its error and returns a count. A program then appends the rest, and must be
    /// told that some of it may be there already.
    pub(super) fn note_doubt(&self, handle: FileHandle, rest: &[u8]) {
        self.in_doubt.lock().push((handle, Bytes::copy_from_slice(&rest[..rest.len().min(STRIPE)])));
    }

    /// Fails every write that goes on with such bytes. A library may drop one error, as the kernel does.
    pub(super) fn report_doubt(&self, Piece { handle, data, .. }: &Piece) -> Result<()> {
        let goes_on = |(through, rest): &(FileHandle, Bytes)| {
            through == handle && rest.iter().zip(data).all(|(a, b)| a == b)
        };
        if self.in_doubt.lock().iter().any(goes_on) { Err(Errno::EIO.into()) } else { Ok(()) }
    }
}

impl WriteCall {
    /// A call that has no bytes but those of this piece.
    fn of(piece: &Piece, is_append: bool) -> Self {
        let offset = piece.to.offset;
        Self {
            is_append,
            is_spliced: false,
            bytes: offset..piece.end(),
            is_open_ended: false,
            memory: None,
            committed: offset,
            landed_end: offset,
        }
    }

    /// Where the bytes stop that are known.
    pub(super) fn end(&self) -> u64 {
        self.bytes.end
    }

    /// Notes where the next bytes have been committed.
    pub(super) fn advance(&mut self, landed: Range<u64>) {
        (self.committed, self.landed_end) = (self.committed + (landed.end - landed.start), landed.end);
    }

    /// Whether a commit up to this offset must stop at a stripe's edge, wherever it lands.
    pub(super) fn needs_edge(&self, end: u64) -> bool {
        end < self.bytes.end
    }

    /// What can be committed of the bytes in hand while the rest is slow to fault in. The call may then end short, and the
    /// kernel waits for that memory when the program goes on.
    fn up_to_edge(&self, sent: Bytes) -> Result<Bytes> {
        if sent.len() < STRIPE {
            return Err(Errno::EINTR.into());
        }
        let beyond = if self.is_append { 0 } else { (self.committed + sent.len() as u64) % STRIPE as u64 };
        Ok(sent.slice(..sent.len() - beyond as usize))
    }

    /// Where the next commit must stop.
    fn next_cut(&self) -> u64 {
        let most = self.committed + IO_BYTES_MAX as u64;
        if self.bytes.end <= most { self.bytes.end } else { most - most % STRIPE as u64 }
    }
}

impl Arguments {
    /// Finds a piece's among the `writes` that its thread is in. Gives nothing if it could be from two that differ. This reads memory.
    ///
    /// A write that names the piece's file and offset counts although its buffer is changing, unless the piece `may_be_later`
    /// in it. One through a stacked file system has only its bytes to show.
    fn find(piece: &Piece, writes: Vec<Transfer>, may_be_later: bool, device: Device) -> Option<Self> {
        let (Position { inode, node, offset }, length) = (piece.to, piece.data.len() as u64);
        let is_here = |write: &Transfer| {
            (piece.appends_with(write.flags & APPEND_FLAGS) || write.start() == Some(offset))
                && write.file(device).is_some_and(|file| [inode.0, node.0].contains(&file.0))
        };
        let is_plain = |(write, source): &(Transfer, Source)| {
            write.flags & APPEND_FLAGS == 0 && !source.fills_a_request(length)
        };
        let mut writes = Vec::from_iter(writes.into_iter().filter_map(|it| Some((it, it.source()?))));
        if !may_be_later && !writes.is_empty() && writes.iter().all(is_plain) {
            return Some(Self::default());
        }
        let (here, elsewhere): (Vec<_>, _) = writes.drain(..).partition(|(write, _)| is_here(write));
        let is_certain = here.len() == 1 && !may_be_later;
        writes = if here.is_empty() { elsewhere } else { here };
        writes.retain(|(_, source)| is_certain || source.starts_with(&piece.data));
        let mut found = writes.into_iter().map(|(write, source)| {
            let whole = if source.fills_a_request(length) { Some(source.length_from(offset)?) } else { None };
            Some(Self { flags: write.flags & APPEND_FLAGS, whole: whole.map(|length| (source, length)) })
        });
        let first = found.next()??;
        found.all(|other| other.as_ref() == Some(&first)).then_some(first)
    }
}

impl Mount {
    /// The call to which a piece belongs. `earlier` is the call of the piece before.
    pub(super) async fn call_of(&self, piece: &Piece, earlier: Option<WriteCall>) -> Result<WriteCall> {
        let (Position { inode, node, offset }, may_go_on) = (piece.to, may_fill_a_request(piece.data.len()));
        let is_inside = self.is_surely_inside(node, offset);
        // A ring polls before any other write. It remembers an `O_NONBLOCK` that the file had as it was registered.
        let may_be_rings = self.handles.is_polled(piece.handle)
            || piece.has(libc::O_DIRECT) && (piece.has(libc::O_NONBLOCK) || !behaviour().moves_position);
        if is_inside && earlier.is_none() && !may_go_on && !may_be_rings {
            return Ok(WriteCall::of(piece, false));
        }
        let seen = self.call_behind(piece.thread).await;
        let is_seen = |call: &WriteCall| {
            call.memory.as_ref().is_some_and(|(own, _)| seen.as_ref().is_none_or(|seen| seen == own))
        };
        let may_be_later = match earlier.filter(is_seen) {
            Some(call) if offset < call.bytes.end => return Ok(call),
            earlier => earlier.is_some(),
        };
        let arguments = OptionFuture::from(seen.as_ref().map(|it| self.arguments(piece, it, may_be_later)));
        let arguments = arguments.await.transpose()?.flatten();
        let (Some(Arguments { flags, whole }), Some(seen)) = (arguments, seen) else {
            Box::pin(self.admit_hidden(inode, piece.thread)).await?;
            let call = WriteCall::of(piece, !is_inside && piece.appends_with(0));
            return Ok(WriteCall { is_open_ended: may_go_on, ..call });
        };
        let mut call = WriteCall::of(piece, !is_inside && piece.appends_with(flags));
        call.is_spliced = seen.splices();
        if let Some((source, length)) = whole {
            (call.bytes.end, call.memory) =
                (piece.end().max(offset + length), Some((seen, Arc::new(source))));
        }
        Ok(call)
    }

    /// Gives nothing unless the `call` shows the piece's flags, and any bytes that follow it.
    async fn arguments(
        &self,
        piece: &Piece,
        call: &Syscall,
        may_be_later: bool,
    ) -> Result<Option<Arguments>> {
        let (thread, length) = (piece.thread, piece.data.len());
        Ok(match call.write(thread) {
            Some(write) if !may_fill_a_request(length) || write.is_one_request_of(length as u64) => {
                Some(Arguments { flags: write.flags & APPEND_FLAGS, whole: None })
            }
            // A splice is many writes in any case, and so is whatever else the kernel writes from its own memory.
            None if !call.submits() => Some(Arguments::default()),
            _ => {
                let (piece, call, device) = (piece.clone(), call.clone(), self.kernel.device());
                self.read_memory(move || Arguments::find(&piece, call.writes(thread)?, may_be_later, device))
                    .await
                    .ok_or(Errno::EINTR)?
            }
        })
    }

    /// The bytes to commit next, unless the piece has been committed as far as it can be.
    pub(super) async fn next_part(&self, call: &mut WriteCall, piece: &Piece) -> Result<Option<Bytes>> {
        let (start, end) = (call.committed, call.next_cut());
        if start >= piece.end().min(end) {
            return Ok(None);
        }
        let sent = piece.data.slice((start - piece.to.offset) as usize..);
        let Some((_, source)) = call.memory.clone().filter(|_| end > piece.end()) else {
            return Ok(Some(sent.slice(..(end - start) as usize)));
        };
        let unsent = piece.end() - call.bytes.start..end - call.bytes.start;
        let Some(rest) = self.read_memory(move || source.read(unsent)).await else {
            return call.up_to_edge(sent).map(Some);
        };
        if piece.end() + (rest.len() as u64) < end {
            // The call ends at a bad address, even if the kernel should find that good again.
            (call.bytes.end, call.is_open_ended) = (piece.end() + rest.len() as u64, true);
        }
        Ok(Some([&sent[..], &rest].concat().into()))
    }
}
