//! The task of a run. It takes the write lease, commits the pieces in their order, and gives the lease back.

use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use futures::channel::mpsc;
use futures::future::{Either, select};
use futures::stream::{self, FuturesOrdered};
use futures::{FutureExt, Stream, StreamExt};
use sixfold_protocol::timing::{BACK_OFF, rest_after};
use sixfold_protocol::{InodeId, Instant, unless_planted};

use super::run::Run;
use super::{SAVE_EVERY, Writer};
use crate::ops::TakeWriteLease;
use crate::{Client, Conflict, Error, LogError, Result};

/// A run that has had no write for this long ends, so that its machine's death would hold nobody up.
const IDLE_MAX: Duration = Duration::from_secs(2);

enum Event {
    Bell,
    Tick,
    /// The file's lock is wanted, or lost. Whoever needs the file has to get that first.
    Recall,
}

impl Client {
    pub(super) fn begin_run(&self, inode: InodeId, writer: Writer) -> Option<Run> {
        let recalled = self.keep_lock(inode)?;
        let saver = self.saving();
        let Ok(lease) = saver.issue_page_lease(inode, None) else {
            self.let_lock_go(inode);
            return None;
        };
        let (bell, rung) = mpsc::unbounded();
        let run = Run::new(lease.token().serial, self.now(), writer, bell);
        self.spawn(async move {
            match saver.apply(inode, TakeWriteLease(lease.token())).await {
                Ok(()) => {
                    saver.with_run(inode, Run::note_lease);
                    let ticks = stream::repeat(()).then(|()| saver.sleep(SAVE_EVERY)).map(|()| Event::Tick);
                    let recall = recalled.map(|()| Event::Recall).into_stream();
                    let events = stream::select(stream::select(rung.map(|()| Event::Bell), ticks), recall);
                    if let Err(cause) = saver.save_pieces(inode, pin!(events)).await {
                        saver.lose_writes(inode, &cause);
                    }
                    lease.give_back().await;
                }
                // The write that waits would meet the same outage.
                Err(error) if !saver.is_writable(inode.set()) => {
                    saver.with_run(inode, |run| run.note_setback(&error.nothing_changed()));
                }
                Err(_) => {}
            }
            saver.let_lock_go(inode);
            saver.behind().0.lock().runs.remove(&inode);
        });
        Some(run)
    }

    /// Returns once the run is closed and has nothing left to save, or has lost a piece. None of its pieces is under way then.
    async fn save_pieces(&self, inode: InodeId, mut events: impl Stream<Item = Event> + Unpin) -> Result<()> {
        let (mut sent, mut used_at, mut failing_since) = (FuturesOrdered::new(), self.now(), None);
        loop {
            let unsent = self.with_run(inode, |run| {
                let is_over = run.is_closing() && run.is_saved();
                (!is_over).then(|| Vec::from_iter(run.due_pieces().skip(sent.len()).cloned()))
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
                    self.with_run(inode, Run::note_saved);
                    (used_at, failing_since) = (self.now(), None);
                }
                Either::Left((Some((Err(error), is_first)), _)) => {
                    if unless_planted!(may_pass(&error), "behind-give-a-piece-up", false) {
                        self.note_setback(inode, &error, &mut failing_since);
                    } else if is_first || error != Error::Conflict(Conflict::Outdated) {
                        while sent.next().await.is_some() {}
                        return Err(error);
                    }
                    // A piece that is outdated has overtaken the one before it. One that has landed can be sent again.
                    while sent.next().await.is_some() {}
                    if let Some(since) = failing_since {
                        self.sleep(rest_after(self.now() - since).clamp(BACK_OFF.start, BACK_OFF.end)).await;
                    }
                }
                Either::Right((Some(Event::Tick), _)) => {
                    let is_idle = self.now() - used_at >= IDLE_MAX;
                    self.with_run(inode, |run| match is_idle && run.is_saved() {
                        true => run.close(),
                        false => run.complete_piece(),
                    });
                }
                Either::Right((Some(Event::Recall), _)) => _ = self.with_run(inode, Run::close),
                _ => {}
            }
        }
    }

    /// Closes the run. Those who wait for it hear of the error, unless the next try is likely to succeed.
    fn note_setback(&self, inode: InodeId, error: &Error, failing_since: &mut Option<Instant>) {
        let is_lasting = failing_since.is_some() || !self.is_writable(inode.set());
        failing_since.get_or_insert(self.now());
        // The lease keeps others from missing the writes. They may need the lock to make room.
        self.let_lock_go(inode);
        let is_news = self.with_run(inode, |run| {
            run.close();
            is_lasting && run.note_setback(&error.clone().nothing_changed())
        });
        if is_news == Some(true) {
            tracing::error!(%inode, "writes that were answered early are unsaved, so keep this mount running: {error}");
        }
    }

    fn lose_writes(&self, inode: InodeId, cause: &Error) {
        {
            let state = &mut *self.behind().0.lock();
            let Some(run) = state.runs.get_mut(&inode) else { return };
            let is_deleted = matches!(cause, Error::Gone(_) | Error::Log(LogError::Gone(_)));
            if !is_deleted || run.owed_writers().next().is_some() {
                tracing::error!(%inode, "writes that were answered early are lost: {cause}");
                state.losses.add(inode, run.owed_writers());
            }
            run.drop_writes();
        }
        // The kernel has taken the size that those writes would have given.
        self.doubt(inode);
    }
}

/// Whether the servers may yet take a piece that has failed so.
fn may_pass(error: &Error) -> bool {
    match error {
        Error::Log(LogError::Gone(_)) => false,
        Error::Log(_) | Error::TooManyRetries(_) => true,
        _ => false,
    }
}
