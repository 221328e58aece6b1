//! The operations by which a waiter for a lock finds a deadlock.

use serde::Deserialize;
use sixfold_log::{Growth, Properties, Reads};
use sixfold_protocol::InodeId;
use sixfold_protocol::metadata::AdvisoryLockId;
use sixfold_protocol::validate::{Checked, Sender};

use super::{Table, all_records};
use crate::inode::{FileLockOwner, InodeState, LockRecord};
use crate::ops::{Operation, Step, View};
use crate::validate;

/// Sets [`LockRecord::waits_at`] for the locks with this token.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct NoteWait {
    pub token: AdvisoryLockId,
    pub at: InodeId,
}

impl Operation for NoteWait {
    type Output = ();
    const PROPERTIES: Properties = Properties::IDEMPOTENT_WRITE;

    fn validate(&self, sender: Sender) -> Checked {
        let Self { token, at: _ } = self;
        validate::own_lock(sender, token)
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        inode.check_room(Growth::Slight)?;
        let mut table = Table::load(inode)?;
        table.note_wait(self.token, self.at);
        table.store(inode)
    }
}

/// Gives the holders that an owner is waiting for, and that may be waiting themselves. Each record has only one of its locks.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct TraceWait(pub FileLockOwner);

impl Operation for TraceWait {
    type Output = Vec<LockRecord>;
    const PROPERTIES: Properties = Properties::READ;
    no_limits!(0);

    fn apply(&self, inode: &mut View) -> Step<Vec<LockRecord>> {
        Ok(Table::of(inode)?.awaited_by(self.0).filter(|record| record.waits_at.is_some()).collect())
    }

    fn reads(&self, state: &InodeState) -> Reads {
        all_records(state)
    }
}
