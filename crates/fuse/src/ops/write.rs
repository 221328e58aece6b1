//! Writes, copies and allocations. Every change is committed before it is answered, unless it is [written behind](sixfold_fs::behind).

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use fuser::{Errno, FallocateFlags, FileHandle};
use sixfold_fs::behind::Writer;
use sixfold_fs::ops::{Allocate, Pass};
use sixfold_fs::{Client, Conflict, Error, LogError, Write};
use sixfold_protocol::{IO_BYTES_MAX, InodeId, STRIPE};

use super::Position;
use super::pieces::{Piece, WriteCall};
use super::spliced_copies::SplicedCopy;
use crate::caller::Requester;
use crate::failure::Result;
use crate::mount::Mount;
use crate::notices::Extender;

/// A write with any of these is saved before it is answered, under any policy.
const STRICT_FLAGS: i32 = libc::O_SYNC | libc::O_DSYNC | libc::O_DIRECT | libc::O_APPEND;

impl Mount {
    /// Commits a piece, and returns how many of its bytes are written.
    pub(crate) async fn write(self: Arc<Self>, mut piece: Piece, caller: Requester) -> Result<u32> {
        let _locked = self.count_locked_call(piece.to.node);
        let (inode, earlier) = (piece.to.inode, self.long_writes.take_call(&piece));
        self.check_spliced(&mut piece).await?;
        if piece.data.is_empty() {
            return Ok(0);
        }
        self.write_piece(&piece, earlier, caller).await.map_err(|failure| match failure.cluster_error() {
            Some(Error::Log(_)) if self.long_writes.is_unsettled(inode) => {
                Error::Log(LogError::Unknown { inode, down: self.client.down(inode.set()) }).into()
            }
            _ => failure,
        })
    }

    async fn write_piece(
        self: &Arc<Self>,
        piece: &Piece,
        earlier: Option<WriteCall>,
        caller: Requester,
    ) -> Result<u32> {
        let (&Piece { to, drop_set_id, .. }, began, is_sequel) = (piece, Instant::now(), earlier.is_some());
        if !is_sequel {
            self.long_writes.report_doubt(piece)?;
        }
        let mut call = self.call_of(piece, earlier).await?;
        if call.is_append && call.committed == to.offset {
            self.note_append(to.node);
        }
        self.follow_own_growth(to, call.end()).await;
        let mut pass = Pass::Plain;
        let outcome: Result<()> = async {
            while let Some(data) = self.next_part(&mut call, piece).await? {
                let (length, offset) = (data.len() as u64, Some(call.committed).filter(|_| !call.is_append));
                let uncut = self.outwait_leased_cut(to.node).await?;
                let change = self.begin_write(to.node, offset, length).await.map_err(|dead| dead.errno())?;
                let write = Write { offset, data: data.clone(), drop_set_id };
                let manner = (call.needs_edge(call.committed + length), pass);
                let early = offset.filter(|_| piece.flags.0 & STRICT_FLAGS == 0);
                let mut committed =
                    match self.client.write_behind(to.inode, Writer(piece.handle.0), early, &data).await {
                        Ok(false) => self.commit_write(manner, to.inode, write, caller).await,
                        Ok(true) => {
                            self.handles.note_early_write(piece.handle, caller.thread);
                            self.meter.note(|usage| usage.written_bytes += length);
                            Ok(call.committed..call.committed + length)
                        }
                        Err(lost) => Err(lost),
                    };
                drop((change, uncut));
                if let Err(Error::Conflict(Conflict::Turn(met))) = committed {
                    let waited = Box::pin(self.outwait_cuts(to.node, met)).await.map(|next| pass = next);
                    let Err(error) = waited else { continue };
                    committed = Err(error);
                }
                let is_later = is_sequel || call.committed > to.offset;
                self.long_writes.note_commit(to.inode, &committed, is_later || call.is_spliced);
                if committed.as_ref().is_err_and(Error::is_unknown) && call.is_append && is_later {
                    self.long_writes.note_doubt(piece.handle, &data);
                }
                match committed? {
                    landed if landed.is_empty() => break,
                    landed => call.advance(landed),
                }
            }
            Ok(())
        }
        .await;
        // Once some of its bytes are committed, the call ends short, and counts exactly those.
        if call.committed == to.offset {
            outcome?;
        }
        let kernel_end = piece.end().min(call.committed);
        self.note_written(to, call.landed_end, kernel_end, began, caller.thread, Extender::Caller).await;
        self.long_writes.keep_call(piece, call);
        Ok((kernel_end - to.offset) as u32)
    }

    /// Gives where the bytes lie. An append that `needs_edge` may leave some out.
    async fn commit_write(
        &self,
        (needs_edge, pass): (bool, Pass),
        inode: InodeId,
        write: Write,
        caller: Requester,
    ) -> sixfold_fs::Result<Range<u64>> {
        let commit = async |client: Client| {
            let client = client.with_pass(pass);
            if needs_edge && write.offset.is_none() {
                return client.append_to_edge(inode, write.clone()).await;
            }
            let start = client.write_with(inode, write.clone()).await?;
            Ok(start..start.saturating_add(write.data.len() as u64))
        };
        let landed = self.act_for_sender(caller, commit).await?;
        self.meter.note(|usage| usage.written_bytes += landed.end.saturating_sub(landed.start));
        Ok(landed)
    }

    /// Copies as many of `length` bytes as one read gives.
    pub(crate) async fn copy(
        self: Arc<Self>,
        from: Position,
        to: Position,
        handle: FileHandle,
        asked: u64,
        caller: Requester,
    ) -> Result<u32> {
        let _locked = self.count_locked_call(to.node);
        self.client.save_writes_of(to.inode, Writer(handle.0)).await?;
        // The caller goes on with another copy, so this one must not stop inside a stripe for lack of room.
        let room = IO_BYTES_MAX as u64;
        let length = if asked > room { room - to.offset % STRIPE as u64 } else { asked };
        let (copier, wanted) = ((handle, caller.thread), to.offset..to.offset.saturating_add(asked));
        let mut source = self.leased_version(from.node).map(|version| (from.offset, version));
        let data = match source.as_ref().and_then(|it| self.spliced_copies.unwritten(copier, &wanted, it)) {
            Some(data) => data,
            None => self.fetch(from, length as u32).await?,
        };
        let length = data.len() as u32;
        if length == 0 {
            return Ok(0);
        }
        let end = to.offset.saturating_add(length.into());
        self.follow_own_growth(to, end).await;
        let mut pass = Pass::Plain;
        let (began, committed) = loop {
            let uncut = self.outwait_leased_cut(to.node).await?;
            let change = self.begin_copy(to.node, to.offset..end).await.inspect_err(|failure| {
                if failure.errno() == Errno::EOPNOTSUPP {
                    let copy = SplicedCopy { to: wanted.clone(), data: data.clone(), source: source.take() };
                    self.spliced_copies.expect(copier, copy);
                }
            })?;
            let write = Write { offset: Some(to.offset), data: data.clone(), drop_set_id: true };
            let began = Instant::now();
            let committed = self.commit_write((false, pass), to.inode, write, caller).await;
            drop((change, uncut));
            let Err(Error::Conflict(Conflict::Turn(met))) = committed else { break (began, committed) };
            pass = Box::pin(self.outwait_cuts(to.node, met)).await?;
        };
        if committed.is_ok() {
            self.note_written(to, end, end, began, caller.thread, Extender::Caller).await;
        }
        Ok(committed.map(|_| length)?)
    }

    pub(crate) async fn allocate(
        self: Arc<Self>,
        from: Position,
        length: u64,
        mode: FallocateFlags,
        caller: Requester,
    ) -> Result<()> {
        if !FallocateFlags::all().contains(mode) {
            return Err(Errno::EOPNOTSUPP.into());
        }
        let _locked = self.count_locked_call(from.node);
        let allocate = Allocate {
            bytes: from.offset..from.offset.saturating_add(length),
            zero: mode
                .intersects(FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE),
            keep_size: mode.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE),
        };
        if !allocate.keep_size {
            self.follow_own_growth(from, allocate.bytes.end).await;
        }
        let mut pass = Pass::Plain;
        let began = loop {
            let uncut = self.outwait_leased_cut(from.node).await?;
            let change =
                self.begin_allocation(from.node, &allocate.bytes, allocate.zero, caller.thread).await?;
            let began = Instant::now();
            let committed = self
                .act(caller, async |client| {
                    client.with_pass(pass).allocate(from.inode, allocate.clone()).await
                })
                .await;
            drop((change, uncut));
            let Err(Error::Conflict(Conflict::Turn(met))) = committed else {
                break committed.map(|()| began)?;
            };
            pass = Box::pin(self.outwait_cuts(from.node, met)).await?;
        };
        if !allocate.keep_size {
            let end = allocate.bytes.end;
            self.note_written(from, end, end, began, caller.thread, Extender::Mount).await;
        }
        if allocate.zero { self.finish_hole(from.node, caller.thread) } else { Ok(()) }
    }
}
