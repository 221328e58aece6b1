//! Write-behind: answering a file's writes before they are saved. `docs/design/write-behind.md` has the rules.
//!
//! A **run** lasts from the first such write until all are saved, and keeps the file's lock meanwhile. Its writes are gathered
//! into **pieces**, which a task of its own commits in their order.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use futures::channel::{mpsc, oneshot};
use futures::future::{Either, join_all, select};
use futures::stream::{self, FuturesOrdered};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use sixfold_protocol::project::Measure;
use sixfold_protocol::{FILE_BYTES_MAX, IO_BYTES_MAX, InodeId};

use crate::inode::InodeState;
use crate::ops::{Op, Phase, SPANS_MAX, SaveWrites, Seal};
use crate::{Client, Conflict, Error, HardWait, LogError, Result};

/// A write is sent off within this time.
pub const SAVE_EVERY: Duration = Duration::from_millis(100);
/// So many of a file's pieces are committed at once. They and the next are all that a lost machine loses of it.
const PIECES_MAX: usize = 4;
/// With so many files in runs, the writes to any other are saved before they are answered.
const RUNS_MAX: usize = 32;
const SET_ID_BITS: u16 = 0o6000;

/// An open file through which a program writes. Any number will do that no other has at the same time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Writer(pub u64);

#[derive(Default)]
pub(crate) struct Behind(Mutex<State>);

#[derive(Default)]
struct State {
    runs: BTreeMap<InodeId, Run>,
    /// The writers that have lost writes, until they are closed.
    losses: BTreeMap<(InodeId, Writer), Error>,
}

struct Run {
    /// Those that are complete and not yet saved, the oldest first.
    pieces: VecDeque<SaveWrites>,
    /// The spans of the next piece, and its count.
    spans: Vec<(u64, Vec<u8>)>,
    count: u64,
    /// Where the furthest of all its writes stops.
    end: u64,
    writers: BTreeSet<Writer>,
    /// It takes no more writes.
    is_closing: bool,
    /// Tells its task that a piece is complete.
    bell: mpsc::UnboundedSender<Event>,
    /// These are dropped whenever a piece has been saved, and at the end.
    waiters: Vec<oneshot::Sender<()>>,
}

enum Event {
    Piece,
    Tick,
    Recall,
}

/// What has come of offering a write to a run.
enum Offered {
    Taken,
    /// It must be saved before it is answered, and has nothing to wait for.
    Refused,
    Later(oneshot::Receiver<()>),
}

impl Run {
    fn length(&self) -> usize {
        self.spans.iter().map(|(_, data)| data.len()).sum()
    }

    fn complete_piece(&mut self) {
        if !self.spans.is_empty() {
            let spans = self.spans.drain(..).map(|(offset, data)| (offset, data.into())).collect();
            self.pieces.push_back(SaveWrites { count: self.count, spans });
            self.count = self.count.wrapping_add(1);
            _ = self.bell.unbounded_send(Event::Piece);
        }
    }

    /// Gives a wait for its next step.
    fn close(&mut self) -> oneshot::Receiver<()> {
        self.is_closing = true;
        self.complete_piece();
        self.await_step()
    }

    fn await_step(&mut self) -> oneshot::Receiver<()> {
        let (waiter, wait) = oneshot::channel();
        self.waiters.push(waiter);
        wait
    }

    fn offer(&mut self, writer: Writer, offset: u64, data: &[u8]) -> Offered {
        if self.length() + data.len() > IO_BYTES_MAX || self.spans.len() == SPANS_MAX {
            self.complete_piece();
        }
        if self.pieces.len() > PIECES_MAX {
            return Offered::Later(self.await_step());
        }
        match self.spans.last_mut().filter(|(start, last)| start + last.len() as u64 == offset) {
            Some((_, last)) => last.extend_from_slice(data),
            None => self.spans.push((offset, data.into())),
        }
        self.end = self.end.max(offset + data.len() as u64);
        self.writers.insert(writer);
        if self.length() == IO_BYTES_MAX {
            self.complete_piece();
        }
        Offered::Taken
    }
}

impl State {
    fn check(&self, inode: InodeId, writer: Writer) -> Result<()> {
        self.losses.get(&(inode, writer)).cloned().map_or(Ok(()), Err)
    }
}

impl Client {
    /// Takes a write that may be answered before it is saved, if the file's policy and its lock allow that.
    ///
    /// If this gives false, the caller must make the write as usual. So it must without an `offset`, which stands for any write that is
    /// to be saved first. Once a writer has lost a write, this fails for all its later ones.
    pub async fn write_behind(
        &self,
        inode: InodeId,
        writer: Writer,
        offset: Option<u64>,
        data: &[u8],
    ) -> Result<bool> {
        loop {
            match self.offer_write(inode, writer, offset, data)? {
                Offered::Taken => return Ok(true),
                Offered::Refused => return Ok(false),
                Offered::Later(step) => _ = step.await,
            }
        }
    }

    fn offer_write(
        &self,
        inode: InodeId,
        writer: Writer,
        offset: Option<u64>,
        data: &[u8],
    ) -> Result<Offered> {
        let fits = |offset: &u64| {
            (1..=IO_BYTES_MAX).contains(&data.len()) && *offset <= FILE_BYTES_MAX - data.len() as u64
        };
        let count = || {
            let look = |state: &InodeState| Some((self.count_if_allowed(state)?, state.attrs()?.project));
            let (count, project) = self.look_if_private(inode, look)?;
            (!self.is_overdrawn(inode.set(), project, Measure::Bytes)).then_some(count)
        };
        let early = offset.filter(fits).and_then(|offset| Some((offset, count()?)));
        let early = early.filter(|_| self.are_file_locks_sure());
        let state = &mut *self.behind().0.lock();
        state.check(inode, writer)?;
        if let Some((_, count)) =
            early.filter(|_| !state.runs.contains_key(&inode) && state.runs.len() < RUNS_MAX)
        {
            state.runs.extend(self.begin_run(inode, count).map(|run| (inode, run)));
        }
        Ok(match (state.runs.get_mut(&inode), early) {
            (Some(run), Some((offset, _))) if !run.is_closing => run.offer(writer, offset, data),
            (Some(run), _) => Offered::Later(run.close()),
            (None, _) => Offered::Refused,
        })
    }

    /// The count for a run's first piece, if nothing in this state would keep a write from being saved as it is.
    fn count_if_allowed(&self, state: &InodeState) -> Option<u64> {
        let attrs = state.attrs()?;
        let is_plain = attrs.mode & SET_ID_BITS == 0 && attrs.seal == Seal::None;
        let is_quiet = attrs.turn.phase() == Phase::Quiet && state.page_holder.is_none();
        state.scribe.count_for(self.id()).filter(|_| is_plain && is_quiet)
    }

    fn begin_run(&self, inode: InodeId, count: u64) -> Option<Run> {
        let (recalled, (bell, rung)) = (self.keep_lock(inode)?, mpsc::unbounded());
        let (saver, wait) =
            (self.saving(), if HardWait::goes_on() { HardWait::default() } else { HardWait::soft() });
        self.spawn(wait.around(Box::pin(async move {
            let ticks = stream::repeat(()).then(|()| saver.sleep(SAVE_EVERY)).map(|()| Event::Tick);
            let events =
                stream::select(stream::select(rung, ticks), recalled.map(|()| Event::Recall).into_stream());
            let outcome = saver.save_pieces(inode, pin!(events)).await;
            saver.end_run(inode, outcome);
        })));
        let (pieces, spans, writers, waiters) = Default::default();
        Some(Run { pieces, spans, count, end: 0, writers, is_closing: false, bell, waiters })
    }

    /// Returns once the run has nothing left to save, or has lost a piece. None of its pieces is under way then.
    async fn save_pieces(
        &self,
        inode: InodeId,
        mut events: impl futures::Stream<Item = Event> + Unpin,
    ) -> Result<()> {
        let mut sent = FuturesOrdered::new();
        loop {
            let unsent = self.with_run(inode, |run| {
                let is_over = run.pieces.is_empty() && run.spans.is_empty();
                (!is_over)
                    .then(|| Vec::from_iter(run.pieces.iter().take(PIECES_MAX).skip(sent.len()).cloned()))
            });
            let Some(unsent) = unsent.flatten() else { return Ok(()) };
            for piece in unsent {
                let is_first = sent.is_empty();
                sent.push_back(Box::pin(
                    self.apply_under_file_locks(inode, piece).map(move |it| (it, is_first)),
                ));
            }
            let oldest = if sent.is_empty() { pending().left_future() } else { sent.next().right_future() };
            match select(oldest, events.next()).await {
                Either::Left((Some((Ok(()), _)), _)) => {
                    self.with_run(inode, |run| (run.pieces.pop_front(), std::mem::take(&mut run.waiters)));
                }
                Either::Left((Some((Err(error), is_first)), _)) => {
                    while sent.next().await.is_some() {}
                    // A piece may have overtaken the one before it.
                    if is_first || error != Error::Conflict(Conflict::Outdated) {
                        return Err(error);
                    }
                }
                Either::Right((Some(Event::Tick), _)) => _ = self.with_run(inode, Run::complete_piece),
                Either::Right((Some(Event::Recall), _)) => _ = self.with_run(inode, Run::close),
                _ => {}
            }
        }
    }

    fn end_run(&self, inode: InodeId, outcome: Result<()>) {
        let run = self.behind().0.lock().runs.remove(&inode);
        self.let_lock_go(inode);
        if let (Some(run), Err(cause)) = (run, outcome) {
            tracing::error!(%inode, "writes that were answered early are lost: {cause}");
            let error = match cause {
                Error::Log(LogError::Full(_)) => cause,
                _ => Error::WritesLost(inode),
            };
            let losses = run.writers.iter().map(|&writer| ((inode, writer), error.clone()));
            self.behind().0.lock().losses.extend(losses);
            // The kernel has taken the size that those writes would have given.
            self.doubt(inode);
        }
    }

    fn with_run<T>(&self, inode: InodeId, work: impl FnOnce(&mut Run) -> T) -> Option<T> {
        self.behind().0.lock().runs.get_mut(&inode).map(work)
    }

    /// Whether an operation must wait until a file's run is [over](Self::end_writes).
    pub(crate) fn is_behind_writes(&self, inode: InodeId, op: &Op) -> bool {
        self.with_run(inode, |_| ()).is_some() && op.follows_writes()
    }

    /// The size that a file's unsaved writes give it at least.
    pub(crate) fn unsaved_end(&self, inode: InodeId) -> u64 {
        self.with_run(inode, |run| run.end).unwrap_or(0)
    }

    /// Waits until the writes to a file that have been answered by now are saved, or lost.
    pub(crate) async fn end_writes(&self, inode: InodeId) {
        let mut step = self.with_run(inode, Run::close);
        while let Some(next) = step {
            _ = next.await;
            // A run that is not closing has begun since.
            step = self.with_run(inode, |run| run.is_closing.then(|| run.await_step())).flatten();
        }
    }

    /// Saves a file's writes, and fails if any writer that is still open has lost some.
    pub async fn save_writes(&self, inode: InodeId) -> Result<()> {
        self.end_writes(inode).await;
        let state = self.behind().0.lock();
        state
            .losses
            .range((inode, Writer(0))..=(inode, Writer(u64::MAX)))
            .next()
            .map_or(Ok(()), |(_, it)| Err(it.clone()))
    }

    /// The same for every file.
    pub async fn save_all_writes(&self) -> Result<()> {
        let files = Vec::from_iter(self.behind().0.lock().runs.keys().copied());
        if !files.is_empty() {
            Box::pin(join_all(files.into_iter().map(|file| self.end_writes(file)))).await;
        }
        self.behind().0.lock().losses.values().next().cloned().map_or(Ok(()), Err)
    }

    /// Saves one writer's writes, and fails if it has ever lost any.
    pub async fn save_writes_of(&self, inode: InodeId, writer: Writer) -> Result<()> {
        if self.with_run(inode, |run| run.writers.contains(&writer)) == Some(true) {
            self.end_writes(inode).await;
        }
        self.behind().0.lock().check(inode, writer)
    }

    /// Must follow a writer's last write.
    pub async fn close_writer(&self, inode: InodeId, writer: Writer) {
        if self.save_writes_of(inode, writer).await.is_err() {
            self.behind().0.lock().losses.remove(&(inode, writer));
        }
    }
}
