//! One job on one bay: a task if there is any, and then a look.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use sixfold_protocol::generation::Generation;

use super::Drive;
use super::freeing::Garbage;
use super::mover::Move;
use crate::disk::{Bay, Found, Label};
use crate::error::Result;
use crate::span::numbered_segments;
use crate::storage::Storage;

pub(crate) struct BayJob {
    pub(super) name: String,
    bay: Arc<dyn Bay>,
    pub(super) task: Option<Task>,
    /// The drive that is thought to be there, its newest segment, and the length of that.
    newest: Option<(Label, u64, u64)>,
    pub(super) outcome: io::Result<()>,
    pub(super) look: io::Result<Option<Found>>,
}

pub(super) enum Task {
    /// It may just have been copied here, and `cp` syncs nothing.
    Sync(Label),
    /// Finds the lengths of the drive's segments.
    List(Label, BTreeMap<u64, u64>),
    Note(Label, Generation),
    Free(Label, Garbage),
    Move(Label, Move),
}

impl Task {
    pub(super) fn label(&self) -> Label {
        let (Self::Sync(label)
        | Self::List(label, _)
        | Self::Note(label, _)
        | Self::Free(label, _)
        | Self::Move(label, _)) = self;
        *label
    }
}

impl BayJob {
    pub(super) fn new(name: &str, bay: &Arc<dyn Bay>, drive: Option<&Drive>, task: Option<Task>) -> Self {
        let newest = drive.and_then(|drive| {
            let (&segment, &length) = drive.files.as_ref()?.last_key_value()?;
            Some((drive.found?.label, segment, length))
        });
        Self { name: name.into(), bay: bay.clone(), task, newest, outcome: Ok(()), look: Ok(None) }
    }

    /// Only an error of the index is returned. No drive's can stop the store.
    pub(super) fn run(&mut self, storage: &Storage) -> Result<()> {
        let bay = &*self.bay;
        // A copy of the whole device has the same stamp. If it lacks anything, it lacks the newest piece.
        if let Some((drive, segment, length)) = self.newest
            && bay.length(drive, segment).is_ok_and(|found| found < length)
        {
            let is_old = || io::Error::new(ErrorKind::NotFound, "it lacks what was last written to it");
            (self.outcome, self.look) = (Err(is_old()), Err(is_old()));
            return Ok(());
        }
        self.outcome = match &mut self.task {
            None => Ok(()),
            Some(Task::Sync(drive)) => bay.sync(*drive),
            Some(Task::List(drive, files)) => bay.segments(*drive).map(|listed| *files = listed),
            // A full drive must stay in use, and the look shows whether the note is there.
            Some(Task::Note(drive, generation)) => bay.note(*drive, *generation).or(Ok(())),
            Some(Task::Free(drive, garbage)) => free(bay, *drive, garbage),
            Some(Task::Move(drive, piece)) => piece.run(storage, bay, *drive)?,
        };
        if self.outcome.is_ok() {
            self.look = bay.look();
        }
        Ok(())
    }
}

fn free(bay: &dyn Bay, drive: Label, Garbage { segments, blocks }: &Garbage) -> io::Result<()> {
    segments.iter().try_for_each(|&segment| bay.remove(drive, segment))?;
    let parts = Vec::from_iter(blocks.iter().cloned().flat_map(numbered_segments));
    (parts.chunk_by(|a, b| a.0 == b.0))
        .try_for_each(|parts| bay.punch(drive, parts[0].0, parts.iter().map(|part| part.1.clone()).collect()))
}
