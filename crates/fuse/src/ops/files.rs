//! Opening, reading and writing. Every change is committed before it is answered.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use fuser::{Errno, FallocateFlags, FileAttr, FileHandle, FopenFlags, INodeNo, OpenFlags, PollEvents};
use futures::FutureExt;
use sixfold_fs::inode::Attrs;
use sixfold_fs::ops::{Allocate, EmptyInTurn, SetAttrs};
use sixfold_fs::{Capacity, Client, Error, Rights, Write};
use sixfold_protocol::{IO_BYTES_MAX, InodeId, STRIPE};

use super::Journals;
use super::read_turns::ReadTurns;
use super::write_back::WriteBacks;
use crate::caller::{Caller, Callers};
use crate::failure::Result;
use crate::handles::Handles;
use crate::kernel;
use crate::meter::Meter;
use crate::programs::{Lockers, Reader, Reading};
use crate::quirks::{KernelAttrs, KernelTree, Landing, Rings, Truncation, page_bytes, uses_size};

/// The kernel's `__FMODE_EXEC`, which marks the open of a program that is to be run.
const OPEN_TO_RUN: i32 = 0x20;

/// A byte of a file.
#[derive(Clone, Copy)]
pub(crate) struct Position {
    pub(crate) inode: InodeId,
    pub(crate) node: INodeNo,
    pub(crate) offset: u64,
}

/// Where a write comes from.
pub(crate) enum WriteMode {
    /// From a program's `write`, or the like.
    Direct { handle: FileHandle, has_o_append: bool },
    /// From pages that were mapped through this handle.
    WriteBack(FileHandle),
}

pub(crate) struct Files {
    client: Client,
    callers: Callers,
    tree: Arc<KernelTree>,
    attrs: Arc<KernelAttrs>,
    handles: Arc<Handles>,
    journals: Arc<Journals>,
    lockers: Lockers,
    meter: Meter,
    write_backs: WriteBacks,
    rings: Rings,
    read_turns: Arc<ReadTurns>,
}

impl Files {
    pub(crate) fn new(
        client: Client,
        tree: Arc<KernelTree>,
        attrs: Arc<KernelAttrs>,
        handles: Arc<Handles>,
        journals: Arc<Journals>,
        lockers: Lockers,
        meter: Meter,
    ) -> Self {
        let callers = Callers::new(client.clone(), attrs.clone(), lockers.clone());
        let write_backs = WriteBacks::new(
            client.clone(),
            attrs.pages().clone(),
            handles.clone(),
            lockers.clone(),
            meter.clone(),
        );
        Self {
            client,
            callers,
            tree,
            attrs,
            handles,
            journals,
            lockers,
            meter,
            write_backs,
            read_turns: Arc::default(),
            rings: Rings::default(),
        }
    }

    pub(crate) fn read_turns(&self) -> Arc<ReadTurns> {
        self.read_turns.clone()
    }

    pub(crate) async fn write(
        self: Arc<Self>,
        to: Position,
        mode: WriteMode,
        write: Write,
        caller: Caller,
    ) -> Result<u32> {
        let length = write.data.len() as u32;
        match mode {
            WriteMode::Direct { handle, has_o_append } => {
                self.journals.guard(to.inode, || self.tree.database_name(to.node)).await?;
                self.write_piece(to, (handle, has_o_append), write, caller).await
            }
            WriteMode::WriteBack(handle) => {
                if self.write_backs.commit(to, handle, write.data).await? {
                    self.attrs.tell_siblings_of_stores(to.inode, to.node).await;
                }
                Ok(length)
            }
        }
    }

    /// Commits one request's part of a program's write. Returns how many of its bytes are written.
    async fn write_piece(
        &self,
        to: Position,
        through: (FileHandle, bool),
        piece: Write,
        caller: Caller,
    ) -> Result<u32> {
        let mut call = self.attrs.begin_piece(to, &piece.data, through, caller.thread).await;
        while let Some(data) = self.attrs.next_part(&mut call, to.offset, &piece.data).await {
            let (length, offset) = (data.len() as u64, Some(call.committed));
            match self.commit(call.landing, to.inode, Write { offset, data, ..piece }, caller).await {
                Ok(start) => {
                    call.advance(start, length);
                    // The kernel drops these pages only under the writer's node, and older kernels only before the write.
                    self.attrs.pages().drop_mapped(to.inode, start..start + length).await;
                }
                // The call ends short, and counts exactly the bytes that are committed.
                Err(_) if call.committed > to.offset => break,
                Err(Error::NotAtEnd) => return Err(self.attrs.correct_end(to.inode, to.node).await),
                Err(error) => return Err(error.into()),
            }
        }
        self.attrs.tell_siblings(to.inode, to.node).await;
        let piece_end = to.offset + piece.data.len() as u64;
        let kernel_end = piece_end.min(call.committed);
        self.attrs.note_written(to, call.landed_end, kernel_end, caller.thread).await;
        if call.landing == Landing::Unknown {
            self.attrs.note_possible_append(to.node, call.landed_end);
        }
        if kernel_end == piece_end {
            self.attrs.end_piece(call, piece_end, through.0, caller.thread);
        }
        Ok((kernel_end - to.offset) as u32)
    }

    /// Returns the offset at which the bytes start.
    async fn commit(
        &self,
        landing: Landing,
        inode: InodeId,
        write: Write,
        caller: Caller,
    ) -> sixfold_fs::Result<u64> {
        let commit = async |client: Client| match landing {
            Landing::AtOffset => client.write_with(inode, write.clone()).await,
            Landing::AtEnd => client.write_with(inode, Write { offset: None, ..write.clone() }).await,
            Landing::Unknown => client.write_at_end(inode, write.clone()).await,
        };
        let start = self.callers.act(caller, &commit).await?;
        self.meter.note(|usage| usage.written_bytes += write.data.len() as u64);
        Ok(start)
    }

    /// Reads into a thread's buffer.
    pub(crate) async fn read(self: Arc<Self>, from: Position, length: u32, reader: Reader) -> Result<Bytes> {
        let Reader { handle, thread, .. } = reader;
        self.attrs.follow_read(from).await?;
        let data = self.fetch_for(from, length, (handle, thread)).await?;
        self.confirm_read(from.inode, reader).await?;
        self.attrs.pages().drop_if_unlike(from.inode, from.offset, &data).await;
        for mapped in self.attrs.mapped_reads(from, &data, thread).await {
            self.write_backs.commit_read(mapped).await?;
        }
        Ok(data)
    }

    /// SQLite takes `EIO` from a read for a corrupt database, which some programs then delete. So a lost lock gives `ENOLCK`.
    async fn confirm_read(&self, inode: InodeId, reader: Reader) -> Result<()> {
        match self.client.confirm_read(&Reading(&self.lockers, reader), inode).await {
            Err(cause @ Error::FileLockLost(_)) => {
                tracing::error!("read of {:?} failed: {cause}", self.handles.path(inode));
                Err(Errno::ENOLCK.into())
            }
            result => Ok(result?),
        }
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
        if !data.is_empty()
            && let Some(start) = short_reads.start(&asked)
            && self.rings.may_read(thread, length, &self.client).await
        {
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

    async fn fetch(&self, from: Position, length: u32) -> Result<Bytes> {
        let data = self.client.read(from.inode, from.offset, IO_BYTES_MAX.min(length as usize)).await?;
        self.meter.note(|usage| usage.read_bytes += data.len() as u64);
        Ok(data)
    }

    /// Reads for the page cache, on behalf of an open file and a thread.
    pub(crate) async fn read_pages(
        self: Arc<Self>,
        from: Position,
        length: u32,
        reader: (FileHandle, u32),
    ) -> Result<Bytes> {
        let (set, mut turn) = (from.inode.set(), pin!(self.read_turns.take(reader)));
        let at_once = turn.as_mut().now_or_never();
        let has_waited = at_once.is_none();
        let turn = match at_once {
            Some(turn) => turn,
            None => turn.await,
        };
        // The reads ahead of it have waited the outage out. If each did so in turn, a prefetch would take minutes to fail.
        if turn.is_none() || has_waited && self.client.is_out_of_reach(set) {
            return Err(Errno::EIO.into());
        }
        self.attrs.read_pages(from, length, reader, || self.fetch(from, length)).await
    }

    /// Copies as many of `length` bytes as one read gives.
    ///
    /// After a copy the kernel discards the pages that it has touched, with any stores to their other bytes. Where there
    /// may be such stores, `EOPNOTSUPP` has the kernel make the copy itself, from its page cache and with a plain write.
    pub(crate) async fn copy(
        self: Arc<Self>,
        from: Position,
        to: Position,
        length: u64,
        caller: Caller,
    ) -> Result<u32> {
        // The caller goes on with another copy, so this one must not stop inside a stripe for lack of room.
        let room = IO_BYTES_MAX as u64;
        let length = if length > room { room - to.offset % STRIPE as u64 } else { length };
        self.attrs.follow_read(from).await?;
        let data = self.fetch(from, length as u32).await?;
        let length = data.len() as u32;
        if length == 0 {
            return Ok(0);
        }
        let end = to.offset.saturating_add(length.into());
        let pages = self.attrs.pages();
        let is_partial = !(to.offset | end).is_multiple_of(page_bytes());
        if is_partial && pages.may_have_stores(to.node) {
            pages.drop_all(from.node).await;
            return Err(Errno::EOPNOTSUPP.into());
        }
        let note_copier =
            |is_answered| is_partial.then(|| pages.note_copier(to.node, caller.thread, is_answered));
        note_copier(false);
        let write = Write { offset: Some(to.offset), data, drop_set_id: true };
        let committed = self.commit(Landing::AtOffset, to.inode, write, caller).await;
        if committed.is_ok() {
            self.attrs.tell_siblings(to.inode, to.node).await;
            self.attrs.note_written(to, end, end, caller.thread).await;
        }
        note_copier(true);
        Ok(committed.map(|_| length)?)
    }

    pub(crate) async fn allocate(
        self: Arc<Self>,
        from: Position,
        length: u64,
        mode: FallocateFlags,
        caller: Caller,
    ) -> Result<()> {
        if !FallocateFlags::all().contains(mode) {
            return Err(Errno::EOPNOTSUPP.into());
        }
        let allocate = Allocate {
            bytes: from.offset..from.offset.saturating_add(length),
            zero: mode
                .intersects(FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE),
            keep_size: mode.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE),
        };
        self.callers.act(caller, async |client| client.allocate(from.inode, allocate.clone()).await).await?;
        self.attrs.tell_siblings(from.inode, from.node).await;
        if !allocate.keep_size {
            self.attrs.note_written(from, allocate.bytes.end, allocate.bytes.end, caller.thread).await;
        }
        if allocate.zero {
            self.attrs.pages().drop_edges(from.node, allocate.bytes).await;
        }
        Ok(())
    }

    pub(crate) async fn set_attrs(
        self: Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        mut changes: SetAttrs,
        handle: Option<FileHandle>,
        caller: Caller,
    ) -> Result<FileAttr> {
        // This is how `chown(-1, -1)` comes. The kernel sends the same before a write that must drop the bits too.
        changes.drop_set_id |= changes == SetAttrs::default() && !inode.is_directory();
        if changes.size.is_some() {
            self.journals.guard(inode, || self.tree.database_name(node)).await?;
        }
        let change = async {
            if let Some((size, handle)) = changes.size.zip(handle) {
                let truncation = self.attrs.truncation(node, handle, size, caller.thread).await;
                if truncation != Truncation::Programs {
                    let at = Position { inode, node, offset: size };
                    return Ok((self.keep_size(at, truncation, caller).await?, false));
                }
            }
            let set = async |client: Client| match (changes.size, handle) {
                // This is how `O_TRUNC` comes.
                (Some(0), None) => {
                    client
                        .empty_in_turn(
                            inode,
                            EmptyInTurn { set: changes, own: self.attrs.left_empty_at(node) },
                        )
                        .await
                }
                _ => client.set_attrs(inode, changes).await,
            };
            let attrs = self.callers.act(caller, set).await?;
            self.attrs.note_own_change(node, &attrs);
            self.attrs.tell_siblings(inode, node).await;
            Ok((attrs, changes.size.is_some()))
        };
        self.attrs.pages().note_truncating(node, changes.size.is_some());
        let reply = self.attrs.set_attrs(inode, node, caller.thread, change).await;
        self.attrs.pages().note_truncating(node, false);
        reply
    }

    /// Answers a truncation that may be the kernel's own, and so must not resize the file.
    async fn keep_size(&self, at: Position, truncation: Truncation, caller: Caller) -> Result<Attrs> {
        let attrs = self.client.stat(at.inode).await?;
        match (truncation, attrs.size == at.offset) {
            (Truncation::Unknown, true) => {
                // A truncation moves the times even if the size stays. On a local disk, so may a write that fails.
                let nothing = Allocate { bytes: 0..0, zero: true, keep_size: true };
                self.callers
                    .act(caller, async |client| client.allocate(at.inode, nothing.clone()).await)
                    .await?;
                Ok(self.client.stat(at.inode).await?)
            }
            (Truncation::Unknown, false) => Err(self.attrs.correct_end(at.inode, at.node).await),
            (_, true) => Ok(attrs),
            (_, false) => Err(Errno::ESTALE.into()),
        }
    }

    pub(crate) async fn read_link(self: Arc<Self>, inode: InodeId) -> Result<Bytes> {
        Ok(self.client.read_link(inode).await?)
    }

    pub(crate) async fn space(self: Arc<Self>, thread: u32) -> Result<Capacity> {
        self.attrs.note_statfs(thread).await;
        Ok(self.client.space().await?)
    }

    /// Opens a file or a directory.
    pub(crate) async fn open(
        self: Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        flags: OpenFlags,
        caller: Caller,
    ) -> Result<(FileHandle, FopenFlags)> {
        if inode.is_directory() {
            let following = self.attrs.follow_open(inode, node, flags, caller).await;
            match self.prepare_open(inode, node, flags, caller).await {
                // The directory has been replaced since the lookup, and has nothing left to protect. `ESTALE` would use
                // up the kernel's one retry.
                Ok(()) | Err(Error::Gone(_)) => {}
                Err(error) => return Err(error.into()),
            }
            self.tree.open_directory(node, caller.thread)?;
            return Ok((self.handles.open(inode, flags, caller.into(), following), FopenFlags::empty()));
        }
        // This keeps the file while the checks take their time. After `ESTALE`, the kernel looks the name up again.
        let _open = self.client.open_found(inode, self.tree.age_of_lookup(caller.thread, node)).await?;
        let following = self.attrs.follow_open(inode, node, flags, caller).await;
        // From here on, an append keeps the kernel's size right for the new reader.
        self.attrs.pages().note_open(node, flags);
        self.attrs.wait_for_copier(inode, node).await;
        let prepared = self.prepare_open(inode, node, flags, caller).await;
        prepared.inspect_err(|_| self.attrs.pages().note_release(node, flags))?;
        Ok((self.handles.open(inode, flags, caller.into(), following), kernel::OPEN_FLAGS))
    }

    /// Checks that the caller may open the inode. Later reads and writes rest on this check.
    async fn prepare_open(
        &self,
        inode: InodeId,
        node: INodeNo,
        flags: OpenFlags,
        caller: Caller,
    ) -> sixfold_fs::Result<()> {
        let attrs = self.client.permissions(inode).await?;
        self.callers
            .act(caller, async |client| client.check_access(inode, &attrs, rights_to_open(flags)))
            .await?;
        self.attrs.give_permissions(inode, node, &attrs, caller.thread).await;
        if uses_size(inode, flags) {
            self.attrs.size_open(inode, node, caller.thread).await?;
        }
        Ok(())
    }
}

pub(super) fn rights_to_open(flags: OpenFlags) -> Rights {
    match flags.0 & libc::O_ACCMODE {
        _ if flags.0 & OPEN_TO_RUN != 0 => Rights::EXECUTE,
        libc::O_RDONLY if flags.0 & libc::O_TRUNC == 0 => Rights::READ,
        libc::O_WRONLY => Rights::WRITE,
        _ => Rights::READ | Rights::WRITE,
    }
}
