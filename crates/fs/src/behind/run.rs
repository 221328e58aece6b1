//! One file's writes, from the taking of its write lease until that has been given back.

use std::collections::{BTreeMap, VecDeque};

use futures::channel::{mpsc, oneshot};
use sixfold_protocol::{IO_BYTES_MAX, Instant};

use super::Writer;
use crate::Error;
use crate::ops::{SPANS_MAX, SaveWrites};

/// So many of a file's pieces are committed at once. They and the next are all that a lost machine loses of it.
pub(super) const PIECES_MAX: usize = 4;

/// Closes when a run has got further, or brings the error of a setback.
pub(super) type Step = oneshot::Receiver<Error>;

pub(super) struct Run {
    /// That of its lease, and when that was issued.
    pub(super) serial: u64,
    pub(super) began: Instant,
    /// This client's other calls on the file that are under way.
    pub(super) calls: usize,
    stage: Stage,
    /// Those that are complete and not yet saved, the oldest first.
    pieces: VecDeque<SaveWrites>,
    saved: u64,
    /// The spans of the next piece.
    spans: Vec<(u64, Vec<u8>)>,
    /// Where the furthest write stops, of those since all were last saved.
    end: u64,
    /// Those that are open, and how many pieces hold all that each has written.
    writers: BTreeMap<Writer, u64>,
    /// The servers have refused the oldest piece for now.
    has_setback: bool,
    /// Tells the saver that there is something to do.
    bell: mpsc::UnboundedSender<()>,
    waiters: Vec<oneshot::Sender<Error>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    TakingLease,
    Open,
    Closing,
}

/// What has come of offering a write to a run.
pub(super) enum Offered {
    Taken,
    /// It must be saved before it is answered, and has nothing to wait for.
    Refused,
    Later(Step),
}

impl Run {
    pub(super) fn new(serial: u64, began: Instant, writer: Writer, bell: mpsc::UnboundedSender<()>) -> Self {
        let (stage, has_setback, writers) = (Stage::TakingLease, false, [(writer, 0)].into());
        let (calls, pieces, saved, spans, end, waiters) = Default::default();
        Self { serial, began, calls, stage, pieces, saved, spans, end, writers, has_setback, bell, waiters }
    }

    pub(super) fn is_starting(&self) -> bool {
        self.stage == Stage::TakingLease
    }

    pub(super) fn is_closing(&self) -> bool {
        self.stage == Stage::Closing
    }

    pub(super) fn takes_writes(&self) -> bool {
        self.stage == Stage::Open && self.calls == 0
    }

    pub(super) fn is_saved(&self) -> bool {
        self.begun() == self.saved
    }

    pub(super) fn has_setback(&self) -> bool {
        self.has_setback
    }

    pub(super) fn has_writer(&self, writer: Writer) -> bool {
        self.writers.contains_key(&writer)
    }

    pub(super) fn end(&self) -> u64 {
        self.end
    }

    /// How many pieces hold all the writes so far.
    pub(super) fn begun(&self) -> u64 {
        self.completed() + u64::from(!self.spans.is_empty())
    }

    fn completed(&self) -> u64 {
        self.saved + self.pieces.len() as u64
    }

    /// Those that may be on their way to the servers, the oldest first.
    pub(super) fn due_pieces(&self) -> impl Iterator<Item = &SaveWrites> {
        self.pieces.iter().take(PIECES_MAX)
    }

    /// The open writers that have unsaved writes.
    pub(super) fn owed_writers(&self) -> impl Iterator<Item = Writer> {
        self.writers.iter().filter(|(_, pieces)| **pieces > self.saved).map(|(writer, _)| *writer)
    }

    pub(super) fn offer(&mut self, writer: Writer, offset: u64, data: &[u8]) -> Offered {
        if self.length() + data.len() > IO_BYTES_MAX || self.spans.len() == SPANS_MAX {
            self.complete_piece();
        }
        if self.pieces.len() > PIECES_MAX {
            return Offered::Later(self.next_step());
        }
        match self.spans.last_mut().filter(|(start, last)| start + last.len() as u64 == offset) {
            Some((_, last)) => last.extend_from_slice(data),
            None => self.spans.push((offset, data.into())),
        }
        self.end = self.end.max(offset + data.len() as u64);
        self.writers.insert(writer, self.begun());
        if self.length() == IO_BYTES_MAX {
            self.complete_piece();
        }
        Offered::Taken
    }

    fn length(&self) -> usize {
        self.spans.iter().map(|(_, data)| data.len()).sum()
    }

    pub(super) fn complete_piece(&mut self) {
        if !self.spans.is_empty() {
            let (serial, count) = (self.serial, self.completed());
            let spans = self.spans.drain(..).map(|(offset, data)| (offset, data.into())).collect();
            self.pieces.push_back(SaveWrites { serial, count, spans });
            _ = self.bell.unbounded_send(());
        }
    }

    /// Sends off the first so many `pieces`. Gives a wait for the next step, unless they are saved.
    pub(super) fn hurry(&mut self, pieces: u64) -> Option<Step> {
        if pieces > self.completed() {
            self.complete_piece();
        }
        (self.saved < pieces.min(self.completed())).then(|| self.next_step())
    }

    pub(super) fn next_step(&mut self) -> Step {
        let (waiter, wait) = oneshot::channel();
        self.waiters.push(waiter);
        wait
    }

    /// The run takes no more writes, and ends once all are saved.
    pub(super) fn close(&mut self) {
        self.stage = Stage::Closing;
        self.complete_piece();
        _ = self.bell.unbounded_send(());
    }

    /// Returns whether that has closed the run, as the last writer's close does.
    pub(super) fn remove_writer(&mut self, writer: Writer) -> bool {
        let is_last = self.writers.remove(&writer).is_some() && self.writers.is_empty();
        if is_last {
            self.close();
        }
        is_last
    }

    pub(super) fn note_lease(&mut self) {
        if self.is_starting() {
            self.stage = Stage::Open;
        }
        self.waiters.clear();
    }

    pub(super) fn note_saved(&mut self) {
        self.pieces.pop_front();
        (self.saved, self.has_setback) = (self.saved + 1, false);
        if self.is_saved() {
            self.end = 0;
        }
        self.waiters.clear();
    }

    /// Closes the run, whose unsaved writes are lost.
    pub(super) fn drop_writes(&mut self) {
        self.close();
        while !self.is_saved() {
            self.note_saved();
        }
    }

    /// Returns whether it is a new one.
    pub(super) fn note_setback(&mut self, error: &Error) -> bool {
        self.waiters.drain(..).for_each(|waiter| _ = waiter.send(error.clone()));
        !std::mem::replace(&mut self.has_setback, true)
    }
}
