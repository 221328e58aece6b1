//! Writes, copies and allocations. Every change is committed before it is answered.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use fuser::{Errno, FallocateFlags, FileHandle};
use sixfold_fs::ops::{Allocate, Pass};
use sixfold_fs::{Client, Conflict, Error, LogError, Write};
use sixfold_protocol::{IO_BYTES_MAX, InodeId, STRIPE};

use super::Position;
use super::pieces::{Piece, Series, Turn};
use super::spliced_copies::SplicedCopy;
use crate::caller::Requester;
use crate::failure::Result;
use crate::kernel::behaviour;
use crate::mount::Mount;
use crate::notices::{Extender, Landing};

impl Mount {
    /// Commits a piece, and returns how many of its bytes are written.
    ///
    /// Not `async` itself, so that pieces are on record in the order in which they came.
    pub(crate) fn write(
        self: Arc<Self>,
        mut piece: Piece,
        caller: Requester,
    ) -> impl Future<Output = Result<u32>> {
        let series = self.traffic(piece.to.node).arrive(|burst| self.long_writes.arrive(&piece, burst));
        async move {
            let _locked = self.count_locked_call(piece.to.node);
            let turn = &mut *series.turn.lock().await;
            if let Some(outcome) = turn.outcome {
                // A call that waits for each answer sends no piece after this one.
                if !behaviour().is_asynchronous() {
                    self.long_writes.end(&piece, &series, true);
                }
                return Ok(outcome?);
            }
            let written = match self.check_spliced(&mut piece).await {
                Ok(()) if !piece.data.is_empty() => self.write_in_turn(&piece, &series, turn, caller).await,
                ended => {
                    self.long_writes.end(&piece, &series, true);
                    return ended.map(|()| 0);
                }
            };
            turn.note_result(&piece, &written);
            if turn.call.is_none() {
                self.long_writes.end(&piece, &series, turn.outcome.is_some());
            }
            written.map_err(|failure| match failure.cluster_error() {
                Some(Error::Log(_)) if self.long_writes.is_unsettled(piece.to.inode) => {
                    let inode = piece.to.inode;
                    Error::Log(LogError::Unknown { inode, down: self.client.down(inode.set()) }).into()
                }
                _ => failure,
            })
        }
    }

    async fn write_in_turn(
        self: &Arc<Self>,
        piece: &Piece,
        series: &Series,
        turn: &mut Turn,
        caller: Requester,
    ) -> Result<u32> {
        let (&Piece { to, drop_set_id, .. }, began) = (piece, Instant::now());
        let (is_sequel, mut earlier) = (turn.call.is_some(), turn.call.take());
        if is_sequel {
            self.note_sequel(to.node, piece.data.len() as u32);
        } else {
            self.long_writes.report_doubt(piece)?;
        }
        if let Some((offset, data)) = earlier.as_mut().and_then(|call| call.correction(piece)) {
            let corrected: Result<_> = Box::pin(async {
                let _change = self.begin_write(to.node, Some(offset), data.len() as u64).await?;
                let write = Write { offset: Some(offset), data, drop_set_id };
                Ok(self
                    .commit_write((Landing::AtOffset, false, Pass::Urgent), to.inode, write, true, caller)
                    .await?)
            })
            .await;
            corrected.inspect_err(|_| self.long_writes.note_doubt(piece.handle, &piece.data))?;
        }
        let mut call = self.call_of(piece, series, earlier).await;
        if call.landing != Landing::AtEnd && call.committed == to.offset {
            self.check_ring_position(to, piece.thread, true).await?;
        }
        turn.is_append = call.landing != Landing::AtOffset;
        if call.landing == Landing::AtEnd && call.committed == to.offset {
            self.note_append(to.node);
        } else if call.landing == Landing::Unknown && call.committed == to.offset {
            Box::pin(self.check_possible_append(to)).await?;
        }
        self.follow_own_growth(to, call.end()).await;
        let mut pass = Pass::Plain;
        while let Some(mut data) = self.next_part(&mut call, piece, series).await {
            // A cover that hides a tear cannot be given back for a turn.
            pass = if turn.cover.is_some() { Pass::Urgent } else { pass };
            let is_torn = match self.hide_tear((piece, series), &call, &mut data, turn).await {
                Err(_) if call.committed > to.offset => break,
                is_torn => is_torn?,
            };
            let (length, offset) = (data.len() as u64, Some(call.committed));
            let change =
                self.begin_write(to.node, offset.filter(|_| call.landing != Landing::AtEnd), length).await;
            let mut committed = match &change {
                Ok(_) => {
                    let write = Write { offset, data: data.clone(), drop_set_id };
                    let manner = (call.landing, call.needs_edge(call.committed + length), pass);
                    self.commit_write(manner, to.inode, write, is_torn, caller).await
                }
                Err(_) if call.committed > to.offset => break,
                Err(dead) => return Err(dead.errno().into()),
            };
            drop(change);
            if let Err(Error::Conflict(Conflict::Turn(met))) = committed {
                turn.cover = None;
                let waited = Box::pin(self.outwait_cuts(to.node, met)).await.map(|next| pass = next);
                let Err(error) = waited else { continue };
                committed = Err(error);
            }
            turn.cover.take_if(|_| !is_torn);
            let is_later = is_sequel || call.committed > to.offset;
            self.long_writes.note_commit(to.inode, &committed, is_later || call.is_spliced);
            if committed.as_ref().is_err_and(Error::is_unknown) && turn.is_append && is_later {
                self.long_writes.note_doubt(piece.handle, &data);
            }
            match committed {
                Ok(landed) if landed.is_empty() => break,
                Ok(landed) => call.advance(landed),
                // The call ends short, and counts exactly the bytes that are committed.
                Err(_) if call.committed > to.offset => break,
                Err(Error::NotAtEnd) => return Err(self.correct_end(to.inode, to.node).await),
                Err(error) => return Err(error.into()),
            }
        }
        let kernel_end = piece.end().min(call.committed);
        self.note_written(to, call.landed_end, kernel_end, began, caller.thread, Extender::Caller).await;
        if call.landing == Landing::Unknown {
            self.note_possible_append(to.node, call.landed_end);
        }
        if kernel_end == piece.end() && call.may_go_on_from(kernel_end) {
            turn.call = Some(call);
        }
        Ok((kernel_end - to.offset) as u32)
    }

    /// Gives where the bytes lie. An append that `needs_edge` may leave some out.
    async fn commit_write(
        &self,
        (landing, needs_edge, pass): (Landing, bool, Pass),
        inode: InodeId,
        write: Write,
        is_torn: bool,
        caller: Requester,
    ) -> sixfold_fs::Result<Range<u64>> {
        let append = || Write { offset: None, ..write.clone() };
        let commit = async |client: Client| {
            let start = match landing {
                Landing::AtOffset => client.write_with(inode, write.clone()).await,
                Landing::AtEnd if needs_edge => return client.append_to_edge(inode, append()).await,
                Landing::AtEnd => client.write_with(inode, append()).await,
                Landing::Unknown => client.write_at_end(inode, write.clone()).await,
            };
            start.map(|start| start..start.saturating_add(write.data.len() as u64))
        };
        let landed = self
            .act_for_sender(caller, async |client: Client| {
                commit(client.tearing(is_torn).with_pass(pass)).await
            })
            .await?;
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
        self.end_burst(to.node);
        // The caller goes on with another copy, so this one must not stop inside a stripe for lack of room.
        let room = IO_BYTES_MAX as u64;
        let length = if asked > room { room - to.offset % STRIPE as u64 } else { asked };
        let data = self.fetch(from, length as u32).await?;
        let length = data.len() as u32;
        if length == 0 {
            return Ok(0);
        }
        let end = to.offset.saturating_add(length.into());
        self.follow_own_growth(to, end).await;
        let mut pass = Pass::Plain;
        let (began, committed) = loop {
            let change = self.begin_copy(to.node, to.offset..end).await.inspect_err(|failure| {
                if failure.errno() == Errno::EOPNOTSUPP {
                    let copy =
                        SplicedCopy { to: to.offset..to.offset.saturating_add(asked), data: data.clone() };
                    self.spliced_copies.expect((handle, caller.thread), copy);
                }
            })?;
            let write = Write { offset: Some(to.offset), data: data.clone(), drop_set_id: true };
            let (began, manner) = (Instant::now(), (Landing::AtOffset, false, pass));
            let committed = self.commit_write(manner, to.inode, write, false, caller).await;
            drop(change);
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
            let change =
                self.begin_allocation(from.node, &allocate.bytes, allocate.zero, caller.thread).await?;
            let began = Instant::now();
            let committed = self
                .act(caller, async |client| {
                    client.with_pass(pass).allocate(from.inode, allocate.clone()).await
                })
                .await;
            drop(change);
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
