//! Cuts a long write at the edges of stripes, wherever the kernel has cut it.
//!
//! The kernel sends a call in **pieces**, each with as many pages of the caller's memory as a request holds.
//! A piece can end inside a stripe, and nothing marks the last. So the mount commits ahead of the piece in
//! hand, and skips those bytes when their turn comes. It finds them in one of three ways:
//!
//! - A plain call sends each piece only when the last has been answered. The mount reads the caller's memory.
//! - With `FUSE_ASYNC_DIO`, an asynchronous call sends all its pieces at once, and may return. The mount joins those.
//! - A call that `/proc` does not show gets a [forecast](crate::quirks::Writer), which is compared with the pieces as they come.
//!
//! Where it can do none of these, and while a forecast is unchecked, it [keeps readers out](super::tears).

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use fuser::{Errno, FileHandle};
use parking_lot::Mutex;
use sixfold_protocol::hash::{HashMap, HashSet};
use sixfold_protocol::{IO_BYTES_MAX, InodeId, STRIPE};

use super::Position;
use super::tears::{Burst, Cover};
use crate::failure::Result;
use crate::kernel::{behaviour, may_fill_a_request};
use crate::mount::Mount;
use crate::notices::Landing;
use crate::quirks::{Source, Syscall, Tallies, Transfer, Writer, waits_for_an_answer};

/// One request's part of a program's write.
pub(crate) struct Piece {
    pub(crate) to: Position,
    pub(crate) data: Bytes,
    pub(crate) handle: FileHandle,
    pub(crate) thread: u32,
    pub(crate) has_o_append: bool,
    pub(crate) drop_set_id: bool,
}

impl Piece {
    pub(super) fn end(&self) -> u64 {
        self.to.offset + self.data.len() as u64
    }
}

#[derive(Default)]
pub(crate) struct LongWrites {
    /// By handle and thread, where the next piece of the latest series would start.
    sequels: Mutex<HashMap<(FileHandle, u32), Sequel>>,
    tallies: Tallies,
    /// The first bytes of appends that may have landed, although their calls' counts leave them out.
    in_doubt: Mutex<Vec<(FileHandle, Bytes)>>,
    /// The files that have had any such write, and none since that has succeeded.
    unsettled: Mutex<HashSet<InodeId>>,
}

type Sequel = (u64, Arc<Series>);

/// Pieces that may belong to one call. They take turns, in the order in which they came.
pub(super) struct Series {
    burst: Arc<Burst>,
    pub(super) turn: tokio::sync::Mutex<Turn>,
    /// The data of the pieces that have not had their turn.
    waiting: Mutex<VecDeque<Bytes>>,
}

/// What a piece leaves for the next.
#[derive(Default)]
pub(super) struct Turn {
    pub(super) call: Option<WriteCall>,
    pub(super) is_append: bool,
    /// Lives while a stripe may have only a part of the call's bytes.
    pub(super) cover: Option<Arc<Cover>>,
    /// The answer to every further piece of an append that has stopped, so that none of its bytes are skipped.
    pub(super) outcome: Option<std::result::Result<u32, Errno>>,
}

impl Turn {
    pub(super) fn note_result(&mut self, piece: &Piece, written: &Result<u32>) {
        self.outcome = match written {
            Ok(length) if self.is_append && (*length as usize) < piece.data.len() => Some(Ok(0)),
            Err(failure) if self.is_append => Some(Err(failure.errno())),
            _ => None,
        };
    }
}

/// How far a program's write has come. The offsets are the kernel's, also for an append that lands elsewhere.
pub(super) struct WriteCall {
    pub(super) landing: Landing,
    /// It is one of the many writes of a `splice` or a `sendfile`.
    pub(super) is_spliced: bool,
    /// Those that are known.
    bytes: Range<u64>,
    rest: Rest,
    /// The joined pieces that may be calls of their own, and short enough to be atomic.
    whole: Vec<Range<u64>>,
    /// The call is committed up to this offset.
    pub(super) committed: u64,
    /// Where those bytes stop in the file.
    pub(super) landed_end: u64,
    /// The call may have more bytes than are known.
    pub(super) is_open_ended: bool,
    /// It is a loop device's, say, which would take a short answer for a full one. Its buffers never fault.
    is_kernels: bool,
}

/// Where the bytes after the present piece are.
enum Rest {
    Memory(Syscall, Arc<Source>),
    Waiting,
    /// The last of the call's known bytes, as far as no piece has borne them out.
    Forecast(Bytes),
}

impl LongWrites {
    /// This must be called in the order of the kernel's requests.
    pub(super) fn arrive(&self, piece: &Piece, burst: Arc<Burst>) -> Arc<Series> {
        let (sequels, key) = (&mut *self.sequels.lock(), (piece.handle, piece.thread));
        let series = match sequels.remove(&key) {
            Some((offset, series)) if offset == piece.to.offset => series,
            _ => Arc::new(Series { burst, turn: Default::default(), waiting: Mutex::default() }),
        };
        self.tallies.count(piece.thread, piece.data.len());
        series.waiting.lock().push_back(piece.data.clone());
        if may_fill_a_request(piece.data.len()) {
            sequels.insert(key, (piece.end(), series.clone()));
        }
        series
    }

    /// Has no later piece join a series that `has_stopped`, or whose last piece this is.
    pub(super) fn end(&self, piece: &Piece, series: &Arc<Series>, has_stopped: bool) {
        let (sequels, key) = (&mut *self.sequels.lock(), (piece.handle, piece.thread));
        let is_over =
            |(offset, it): &Sequel| Arc::ptr_eq(it, series) && (has_stopped || *offset == piece.end());
        if sequels.get(&key).is_some_and(is_over) {
            sequels.remove(&key);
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

    fn series_of(&self, burst: &Arc<Burst>) -> Vec<Arc<Series>> {
        let sequels = self.sequels.lock();
        sequels
            .values()
            .map(|(_, series)| series)
            .filter(|it| Arc::ptr_eq(&it.burst, burst))
            .cloned()
            .collect()
    }

    /// Whether a burst's calls wait for nothing but their next pieces, if they have any.
    pub(super) fn is_idle(&self, burst: &Arc<Burst>) -> bool {
        self.series_of(burst).iter().all(|series| series.turn.try_lock().is_ok())
    }

    /// Takes the cover from such calls, and gives those that must end short for that. A forecast has left no tear.
    pub(super) fn stop(&self, burst: &Arc<Burst>) -> Vec<Arc<Series>> {
        let stop = |series: &Arc<Series>| {
            let Ok(mut turn) = series.turn.try_lock() else { return false };
            let may_be_torn = turn.cover.take().is_some()
                && !turn.call.as_ref().is_some_and(|it| it.has_forecast() || it.is_kernels);
            if may_be_torn {
                turn.outcome = Some(Ok(0));
            }
            may_be_torn
        };
        self.series_of(burst).into_iter().filter(stop).collect()
    }

    pub(super) fn forget_series(&self, ended: &[Arc<Series>]) {
        self.sequels.lock().retain(|_, (_, series)| !ended.iter().any(|it| Arc::ptr_eq(it, series)));
    }

    /// Forgets the calls of a burst that has ended.
    pub(super) fn forget_burst(&self, burst: &Arc<Burst>) {
        self.sequels.lock().retain(|_, (_, series)| !Arc::ptr_eq(&series.burst, burst));
    }
}

impl WriteCall {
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
        end < self.bytes.end || self.is_open_ended && self.has_forecast()
    }

    pub(super) fn may_go_on_from(&self, offset: u64) -> bool {
        offset < self.bytes.end || self.is_open_ended
    }

    /// Checks a piece against its forecast. If that was wrong, gives the bytes that must take its place, and where they go in the file.
    pub(super) fn correction(&mut self, piece: &Piece) -> Option<(u64, Bytes)> {
        let Rest::Forecast(forecast) = &mut self.rest else { return None };
        let ahead = self.committed - piece.to.offset;
        forecast.truncate(ahead as usize);
        let checked = forecast.split_to(forecast.len().min(piece.data.len()));
        (!piece.data.starts_with(&checked))
            .then(|| (self.landed_end - ahead, piece.data.slice(..checked.len())))
    }

    /// Whether bytes are committed, or are about to be, that no piece has borne out.
    pub(super) fn has_forecast(&self) -> bool {
        matches!(&self.rest, Rest::Forecast(forecast) if !forecast.is_empty())
    }

    /// Adds a piece to the bytes that are known.
    fn join(&mut self, length: usize) {
        let bytes = self.bytes.end..self.bytes.end + length as u64;
        (self.bytes.end, self.is_open_ended) = (bytes.end, may_fill_a_request(length));
        if length + STRIPE <= IO_BYTES_MAX {
            self.whole.push(bytes);
        }
    }

    /// Where the next commit must stop.
    fn next_cut(&self) -> u64 {
        let most = self.committed + IO_BYTES_MAX as u64;
        if self.bytes.end <= most {
            return self.bytes.end;
        }
        let edge = |offset| offset - offset % STRIPE as u64;
        let whole_around =
            |offset| self.whole.iter().find(|bytes| bytes.start < offset && offset < bytes.end);
        match whole_around(edge(most)).map(|bytes| bytes.start) {
            Some(start) if edge(start) > self.committed && whole_around(edge(start)).is_none() => edge(start),
            Some(start) => start,
            None => edge(most),
        }
    }
}

impl Mount {
    /// The call to which a piece belongs, once it has its turn. `earlier` is the call of the piece before.
    pub(super) async fn call_of(
        &self,
        piece: &Piece,
        series: &Series,
        earlier: Option<WriteCall>,
    ) -> WriteCall {
        let (Position { node, offset, .. }, length) = (piece.to, piece.data.len());
        series.waiting.lock().pop_front();
        let earlier = match earlier {
            Some(mut call @ WriteCall { rest: Rest::Forecast(_), .. }) => {
                // The forecast may reach to the call's end.
                if piece.end() > call.committed {
                    (call.bytes.end, call.rest) = (offset, Rest::Waiting);
                    call.join(length);
                    Box::pin(self.follow_hidden(&mut call, piece)).await;
                } else if call.committed < call.bytes.end {
                    (call.bytes.end, call.is_open_ended) = (call.committed, true);
                }
                return call;
            }
            earlier => earlier,
        };
        let is_first = earlier.as_ref().is_none_or(|call| !call.is_open_ended);
        let earlier = match earlier.filter(|call| piece.end() <= call.bytes.end) {
            Some(joined @ WriteCall { rest: Rest::Waiting, .. }) => return joined,
            earlier => earlier,
        };
        let is_inside = self.is_surely_inside(node, offset);
        let needs_look = !is_inside || earlier.is_some() || may_fill_a_request(length);
        let seen = if needs_look { self.call_behind(node, piece.thread).await } else { None };
        if let Some(call) = earlier
            && matches!(&call.rest, Rest::Memory(same, _) if seen.as_ref().is_none_or(|seen| seen == same))
        {
            return call;
        }
        let mut call = WriteCall {
            landing: if is_inside { Landing::AtOffset } else { self.landing(piece, seen.clone()).await },
            is_spliced: seen.as_ref().is_some_and(Syscall::splices),
            bytes: offset..offset,
            rest: Rest::Waiting,
            whole: Vec::new(),
            committed: offset,
            landed_end: offset,
            is_open_ended: true,
            is_kernels: false,
        };
        call.join(length);
        let (is_asynchronous, mut may_be_later_call) = (behaviour().is_asynchronous(), false);
        if let Some(seen) = seen.filter(|_| call.is_open_ended) {
            let plain = seen.write(piece.thread);
            // A splice is many writes in any case.
            if plain.is_some_and(|write| write.is_one_request_of(length as u64))
                || seen.splices() && !call.whole.is_empty()
            {
                call.is_open_ended = false;
                may_be_later_call = !piece.end().is_multiple_of(STRIPE as u64);
            } else if is_first && (plain.is_some() || seen.submits() && !is_asynchronous) {
                self.find_in_memory(&mut call, piece, seen).await;
            }
        }
        if (call.is_open_ended || may_be_later_call) && is_asynchronous {
            self.kernel.drain().await;
        }
        if matches!(call.rest, Rest::Waiting) {
            self.join_waiting(&mut call, piece, series);
        }
        if call.bytes.end == piece.end()
            && (!is_asynchronous || call.is_open_ended && waits_for_an_answer(piece.thread))
        {
            Box::pin(self.follow_hidden(&mut call, piece)).await;
        }
        call
    }

    /// Decides how a call goes on whose known bytes end with this piece, and whose thread waits for the answer.
    async fn follow_hidden(&self, call: &mut WriteCall, piece: &Piece) {
        let (thread, end) = (piece.thread, piece.end());
        if !call.is_open_ended {
            return;
        }
        let writer = self.read_memory(move || Writer::of(thread)).await.flatten();
        if behaviour().is_asynchronous() {
            self.kernel.drain().await;
        }
        call.is_kernels = writer.is_some_and(|writer| writer.is_kernels);
        let counted = writer.filter(|_| behaviour().counts_writes);
        if let Some(extent) =
            counted.and_then(|writer| self.long_writes.tallies.extent(writer, piece.data.len()))
        {
            let fits = end + extent.after - call.committed <= IO_BYTES_MAX as u64;
            let to_edge = if call.landing == Landing::AtEnd {
                STRIPE as u64
            } else {
                end.next_multiple_of(STRIPE as u64) - end
            };
            let wanted = if fits { extent.after } else { extent.after.min(to_edge) };
            if wanted == 0 {
                return call.is_open_ended = extent.after > 0;
            }
            let (offset, data) =
                (Some(piece.to.offset).filter(|_| call.landing == Landing::AtOffset), piece.data.clone());
            if let Some(Some(forecast)) =
                self.read_memory(move || extent.forecast(thread, offset, &data, wanted)).await
            {
                (call.bytes.end, call.is_open_ended) = (end + wanted, wanted < extent.after);
                call.rest = Rest::Forecast(forecast);
            }
        }
    }

    /// A request has the `O_APPEND` of its descriptor, but neither `RWF_APPEND` nor `RWF_NOAPPEND`.
    async fn landing(&self, piece: &Piece, seen: Option<Syscall>) -> Landing {
        let may_be_end = self.may_be_kernels_end(piece.to.node, piece.handle, piece.to.offset);
        match self.write_flags(piece, seen).await {
            Some(libc::RWF_NOAPPEND) => Landing::AtOffset,
            Some(libc::RWF_APPEND) if may_be_end => Landing::AtEnd,
            _ if piece.has_o_append => Landing::AtEnd,
            None if may_be_end => Landing::Unknown,
            _ => Landing::AtOffset,
        }
    }

    /// Those two flags. The piece may be from an earlier call, so they count only if the bytes are the same.
    async fn write_flags(&self, piece: &Piece, seen: Option<Syscall>) -> Option<i32> {
        const FLAGS: i32 = libc::RWF_APPEND | libc::RWF_NOAPPEND;
        let (call, thread, data) = (seen?, piece.thread, piece.data.clone());
        if call.splices() || call.write(thread).is_some_and(|write| write.flags & FLAGS == 0) {
            return Some(0);
        }
        self.read_memory(move || {
            let mut writes = call.writes(thread)?;
            writes.retain(|write| write.source().is_some_and(|source| source.starts_with(&data)));
            let flags = writes.first()?.flags & FLAGS;
            if writes.iter().all(|write| write.flags & FLAGS == flags) { Some(flags) } else { None }
        })
        .await?
    }

    /// Extends a call from its first piece to all its bytes.
    async fn find_in_memory(&self, call: &mut WriteCall, piece: &Piece, seen: Syscall) -> Option<()> {
        let (Position { inode, node, offset }, thread, data) = (piece.to, piece.thread, piece.data.clone());
        let (device, is_append, own) = (self.kernel.device(), call.landing == Landing::AtEnd, seen.clone());
        let find = move || {
            // The thread may have several calls under way, or be writing for a stacked file system.
            let is_here = |write: &Transfer| {
                (is_append || write.start() == Some(offset))
                    && write.file(device).is_some_and(|file| [inode.0, node.0].contains(&file.0))
            };
            let sources = own.writes(thread)?.into_iter().filter(is_here).filter_map(|write| write.source());
            let [source]: [Source; 1] =
                Vec::from_iter(sources.filter(|source| source.starts_with(&data))).try_into().ok()?;
            let length =
                if source.fills_a_request(data.len() as u64) { source.length_from(offset)? } else { 0 };
            Some((source, length))
        };
        let (source, length) = self.read_memory(find).await??;
        call.bytes.end = call.bytes.end.max(offset + length);
        (call.rest, call.is_open_ended) = (Rest::Memory(seen, Arc::new(source)), false);
        Some(())
    }

    /// Extends a call by the pieces that wait behind it. To join those of two calls does no harm, unless only
    /// the second is an append. An append keeps its thread waiting, so no other call can follow it.
    fn join_waiting(&self, call: &mut WriteCall, piece: &Piece, series: &Series) {
        let lengths = Vec::from_iter(series.waiting.lock().iter().map(Bytes::len));
        for length in lengths {
            if call.landing == Landing::AtOffset
                && self.may_be_kernels_end(piece.to.node, piece.handle, call.bytes.end)
            {
                return;
            }
            call.join(length);
        }
    }

    /// Keeps readers out if `data` has a forecast, or may end inside a stripe with more to follow. Returns whether that is so.
    ///
    /// If they are out already, this first cuts a long piece back to the stripe's edge, so that they get a turn.
    pub(super) async fn hide_tear(
        self: &Arc<Self>,
        (piece, series): (&Piece, &Series),
        call: &WriteCall,
        data: &mut Bytes,
        turn: &mut Turn,
    ) -> Result<bool> {
        let end = call.committed + data.len() as u64;
        let has_forecast = call.has_forecast() && end > piece.end();
        let end = if has_forecast { piece.end() } else { end };
        let (is_short, edge) = (call.whole.iter().any(|it| it.end == end), end - end % STRIPE as u64);
        // An append need not land at the kernel's offset.
        let is_at_edge = edge == end && !(is_short && call.landing == Landing::AtEnd);
        if !has_forecast && (is_at_edge || !call.may_go_on_from(end)) {
            return Ok(false);
        }
        match turn.cover {
            Some(_) if !is_short && edge > call.committed => {
                data.truncate((edge - call.committed) as usize);
                return Ok(false);
            }
            Some(_) => {}
            None => turn.cover = Some(Box::pin(self.cover(piece.to, &series.burst)).await?),
        }
        Ok(true)
    }

    /// The bytes to commit next, unless the piece has been committed in full.
    pub(super) async fn next_part(
        &self,
        call: &mut WriteCall,
        piece: &Piece,
        series: &Series,
    ) -> Option<Bytes> {
        let (start, end) = (call.committed, call.next_cut());
        if start >= piece.end().min(end) {
            return None;
        }
        let sent = piece.data.slice((start - piece.to.offset) as usize..);
        if end <= piece.end() {
            return Some(sent.slice(..(end - start) as usize));
        }
        let mut part = sent.to_vec();
        if let Rest::Memory(_, source) = &call.rest {
            let (source, unsent) = (source.clone(), piece.end() - call.bytes.start..end - call.bytes.start);
            // This stops at a bad address, as the kernel will.
            part.extend(self.read_memory(move || source.read(unsent)).await.unwrap_or_default());
        } else if let Rest::Forecast(forecast) = &call.rest {
            part.extend_from_slice(&forecast[..(end - piece.end()) as usize]);
        } else {
            for data in series.waiting.lock().iter() {
                part.extend_from_slice(&data[..data.len().min((end - start) as usize - part.len())]);
            }
        }
        Some(part.into())
    }
}
