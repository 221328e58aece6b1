//! Write-behind: answering a file's writes before they are saved. `docs/design/write-behind.md` has the rules.
//!
//! A [`Run`] has a file's **write lease**, and gathers its writes into **pieces**. The [`saver`] commits those in their order. What
//! that can never save is among the [`Losses`].

mod losses;
mod run;
mod saver;

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, join_all, select};
use parking_lot::Mutex;
use sixfold_protocol::project::Measure;
use sixfold_protocol::timing::GIVE_UP_AFTER;
use sixfold_protocol::{FILE_BYTES_MAX, IO_BYTES_MAX, InodeId};

use self::losses::Losses;
use self::run::{Offered, Run, Step};
use crate::inode::InodeState;
use crate::ops::{Op, Phase, Seal};
use crate::{Client, Error, HardWait, LogError, Result};

/// A write is sent off within this time.
pub const SAVE_EVERY: Duration = Duration::from_millis(100);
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
    losses: Losses,
    /// No run may begin.
    is_strict: bool,
}

/// While this lives, no write to a file is answered early.
pub(crate) struct Precedence<'a> {
    client: &'a Client,
    inode: InodeId,
    /// The serial of the run's lease.
    run: u64,
}

impl Drop for Precedence<'_> {
    fn drop(&mut self) {
        self.client.with_run(self.inode, |run| run.calls -= usize::from(run.serial == self.run));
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
        let fits = |offset: &u64| {
            (1..=IO_BYTES_MAX).contains(&data.len()) && *offset <= FILE_BYTES_MAX - data.len() as u64
        };
        let mut may_begin = true;
        loop {
            match self.offer_write(inode, writer, offset.filter(fits), data, may_begin)? {
                Offered::Taken => return Ok(true),
                Offered::Refused => return Ok(false),
                Offered::Later(step) => Box::pin(self.await_step(inode, step)).await?,
            }
            may_begin = false;
        }
    }

    fn offer_write(
        &self,
        inode: InodeId,
        writer: Writer,
        offset: Option<u64>,
        data: &[u8],
        may_begin: bool,
    ) -> Result<Offered> {
        let lease = || {
            let look = |it: &InodeState| Some((self.lease_if_allowed(it)?, it.attrs()?.project));
            let (lease, project) = self.look_if_private(inode, look)?;
            let is_overdrawn = self.is_overdrawn(inode.set(), project, Measure::Bytes);
            (!is_overdrawn && self.are_file_locks_sure()).then_some(lease)
        };
        let early = offset.and_then(|offset| Some((offset, lease()?)));
        let state = &mut *self.behind().0.lock();
        state.losses.check_writer(inode, writer)?;
        let has_place = !state.is_strict && state.runs.len() < RUNS_MAX && !state.runs.contains_key(&inode);
        if may_begin && has_place && matches!(early, Some((_, None))) {
            state.runs.extend(self.begin_run(inode, writer).map(|run| (inode, run)));
        }
        let Some(run) = state.runs.get_mut(&inode) else { return Ok(Offered::Refused) };
        let is_sure = || self.now() < self.present_until(inode.set(), run.began);
        Ok(match early {
            Some(_) if run.is_starting() => Offered::Later(run.next_step()),
            Some((offset, Some(lease))) if lease == run.serial && run.takes_writes() && is_sure() => {
                run.offer(writer, offset, data)
            }
            _ => run.hurry(u64::MAX).map_or(Offered::Refused, Offered::Later),
        })
    }

    /// Gives nothing if something in this state would keep a write from being saved as it is. Otherwise it gives the serial of this client's
    /// write lease, or none if that could be taken.
    fn lease_if_allowed(&self, state: &InodeState) -> Option<Option<u64>> {
        let attrs = state.attrs()?;
        let is_plain = attrs.mode & SET_ID_BITS == 0 && attrs.seal == Seal::None;
        (is_plain && attrs.turn.phase() == Phase::Quiet).then_some(())?;
        let Some(holder) = state.page_holder.filter(|it| !it.has_lapsed) else { return Some(None) };
        let is_own = holder.holds_writes && holder.token.client == self.id() && !holder.is_recalled;
        is_own.then_some(Some(holder.token.serial))
    }

    fn with_run<T>(&self, inode: InodeId, work: impl FnOnce(&mut Run) -> T) -> Option<T> {
        self.behind().0.lock().runs.get_mut(&inode).map(work)
    }

    /// Fails as a change would that met the run's setback. The writes are kept all the same.
    async fn await_step(&self, inode: InodeId, mut step: Step) -> Result<()> {
        let set = inode.set();
        loop {
            let may_pass =
                |error: &Error| !matches!(error, Error::Log(LogError::Full(_))) && !error.is_ruin();
            match select(&mut step, pin!(self.sleep(GIVE_UP_AFTER))).await {
                Either::Left((Ok(setback), _)) if !(may_pass(&setback) && self.waits_for(set)) => {
                    return Err(setback);
                }
                Either::Left(_) => return Ok(()),
                Either::Right(_) if self.is_writable(set) => {}
                Either::Right(_) => {
                    HardWait::meet_outage();
                    if HardWait::is_over() {
                        return Err(LogError::Interrupted { inode, down: self.down(set) }.into());
                    }
                }
            }
        }
    }

    /// Waits until the writes to a file that have been answered by now are saved, or lost.
    pub async fn await_writes(&self, inode: InodeId) -> Result<()> {
        let next_step = self.steps_to_save(inode);
        while let Some(step) = self.with_run(inode, &next_step).flatten() {
            Box::pin(self.await_step(inode, step)).await?;
        }
        Ok(())
    }

    /// The same, but only until they have had a setback.
    async fn await_writes_in_reach(&self, inode: InodeId) {
        let next_step = self.steps_to_save(inode);
        while let Some(step) =
            self.with_run(inode, |run| next_step(run).filter(|_| !run.has_setback())).flatten()
        {
            _ = step.await;
        }
    }

    /// Gives what hurries a run on, for as long as that has writes which have been answered by now.
    fn steps_to_save(&self, inode: InodeId) -> impl Fn(&mut Run) -> Option<Step> + use<> {
        let due = self.with_run(inode, |run| (run.serial, run.begun()));
        move |run| due.filter(|(serial, _)| *serial == run.serial).and_then(|(_, pieces)| run.hurry(pieces))
    }

    /// Waits until a run that has been closed has given its lease back.
    async fn await_end(&self, inode: InodeId) -> Result<()> {
        while let Some(step) = self.with_run(inode, |run| run.is_closing().then(|| run.next_step())).flatten()
        {
            Box::pin(self.await_step(inode, step)).await?;
        }
        Ok(())
    }

    /// Whether an operation must [follow](Self::follow_writes) a file's writes.
    pub(crate) fn is_behind_writes(&self, inode: InodeId, op: &Op) -> bool {
        self.with_run(inode, |_| ()).is_some() && op.follows_writes()
    }

    /// Saves a file's writes for an operation that is to follow them, and keeps later ones from passing it.
    pub(crate) async fn follow_writes(&self, inode: InodeId, op: &Op) -> Result<Option<Precedence<'_>>> {
        let precedence = self.with_run(inode, |run| {
            run.calls += 1;
            if op.ends_write_lease() {
                run.close();
            }
            run.serial
        });
        let precedence = precedence.map(|run| Precedence { client: self, inode, run });
        self.await_writes(inode).await.map(|()| precedence)
    }

    /// The size that a file's unsaved writes give it at least.
    pub(crate) fn unsaved_end(&self, inode: InodeId) -> u64 {
        self.with_run(inode, |run| run.end()).unwrap_or(0)
    }

    /// Notes that this client has emptied a file, which now lacks no write.
    pub(crate) fn note_emptied(&self, inode: InodeId) {
        _ = self.behind().0.lock().losses.report(inode);
    }

    /// Saves a file's writes, and fails if any have been lost. The loss is not forgotten.
    pub async fn settle_writes(&self, inode: InodeId) -> Result<()> {
        self.await_writes(inode).await?;
        self.behind().0.lock().losses.check(inode)
    }

    /// The same for an `fsync`. Once that has reported a loss, it lasts only until its writers are closed.
    pub async fn save_writes(&self, inode: InodeId) -> Result<()> {
        self.await_writes(inode).await?;
        self.behind().0.lock().losses.report(inode)
    }

    /// Saves one writer's writes, and fails if it has ever lost any.
    pub async fn save_writes_of(&self, inode: InodeId, writer: Writer) -> Result<()> {
        if self.with_run(inode, |run| run.has_writer(writer)) == Some(true) {
            self.await_writes(inode).await?;
        }
        self.behind().0.lock().losses.check_writer(inode, writer)
    }

    /// Saves every file's writes. An outage holds this up, or fails it, only for those of the writers that are `needed`.
    pub async fn await_all_writes(&self, is_needed: impl Fn(Writer) -> bool) -> Result<()> {
        self.await_each(self.list_runs(|run| run.owed_writers().any(&is_needed))).await
    }

    async fn await_each(&self, files: Vec<(InodeId, bool)>) -> Result<()> {
        let save = async |(inode, is_needed)| match is_needed {
            true => self.await_writes(inode).await,
            false => self.await_writes_in_reach(inode).map(Ok).await,
        };
        if files.is_empty() {
            return Ok(());
        }
        Box::pin(join_all(files.into_iter().map(save))).await.into_iter().collect()
    }

    /// For a `syncfs`: saves every write, and reports each loss once, or for as long as its writers are open.
    pub async fn save_all_writes(&self) -> Result<()> {
        self.await_every_write().await.and(self.behind().0.lock().losses.report_all())
    }

    /// Waits until every write is saved or lost, also those whose writers are closed.
    pub async fn await_every_write(&self) -> Result<()> {
        self.await_each(self.list_runs(|_| true)).await
    }

    fn list_runs<T>(&self, look: impl Fn(&Run) -> T) -> Vec<(InodeId, T)> {
        self.behind().0.lock().runs.iter().map(|(inode, run)| (*inode, look(run))).collect()
    }

    /// How often this client has lost writes.
    pub fn count_losses(&self) -> u64 {
        self.behind().0.lock().losses.count()
    }

    /// Must follow a writer's last write. The last one's close ends the run, unless that has had a setback.
    pub async fn close_writer(&self, inode: InodeId, writer: Writer) {
        let ends = self.with_run(inode, |run| run.remove_writer(writer) && !run.has_setback());
        self.behind().0.lock().losses.close_writer(inode, writer);
        if ends == Some(true) {
            // The saver logs a setback, and goes on.
            _ = self.await_end(inode).await;
        }
    }

    /// From now on, every write is saved before it is answered.
    pub fn answer_no_write_early(&self) {
        let state = &mut *self.behind().0.lock();
        state.is_strict = true;
        state.runs.values_mut().for_each(Run::close);
    }

    /// For a client that is about to stop: saves every write, however long that takes, and gives every write lease back.
    /// Returns false if any write is lost meanwhile.
    pub async fn end_write_behind(&self) -> bool {
        let losses = self.count_losses();
        self.answer_no_write_early();
        for (inode, ()) in self.list_runs(|_| ()) {
            while self.await_end(inode).await.is_err() {}
        }
        self.count_losses() == losses
    }
}
