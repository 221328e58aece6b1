//! The operations with which a mount has a directory's home change a name for it. [`crate::transaction`] has the steps.

use serde::Deserialize;
use sixfold_log::{CommittedView, Properties, Reads};
use sixfold_protocol::read_lease::Part;
use sixfold_protocol::validate::{Checked, Sender, count};
use sixfold_protocol::{InodeId, OpId};

use super::directory::search;
use super::view::refuse;
use super::{Lookup, Operation, Rules, Step, View};
use crate::identity::{Identity, Permissions};
use crate::inode::{InodeState, Kind};
use crate::item::{DirEntry, Name, entry_key};
use crate::permission::Check;
use crate::transaction::Change;
use crate::{Conflict, Rights, validate};

/// A mount that has file locks on more inodes than this drives its own transactions.
pub(crate) const LOCKED_MAX: usize = 64;

/// Asks a directory's home for a whole change of one of its names.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct RunErrand {
    pub name: Name,
    pub change: Change,
    /// The call's rank, which it keeps from one request to the next.
    pub rank: u64,
    /// What the mount has just found the change's names to lead to, or nothing.
    pub hints: Vec<Option<DirEntry>>,
    /// The inodes on which the mount has file locks. Only it can vote there.
    pub locked: Vec<InodeId>,
}

/// An errand's change has been made.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Made {
    pub tx: OpId,
    /// The inodes whose intents must be carried out before the call returns (rule 18).
    pub unshown: Vec<InodeId>,
}

impl Operation for RunErrand {
    type Output = Made;
    const PROPERTIES: Properties = Properties { prefers_home: true, ..Properties::WRITE };

    fn validate(&self, _: Sender) -> Checked {
        let Self { name, change, rank: _, hints: _, locked } = self;
        match change {
            Change::Create { entry: _, birth, heritage: _ } => birth.validate()?,
            Change::Rename { source: (_, name), how: _, victim: _ } => validate::name(name)?,
            Change::Link(_) | Change::Remove { is_directory: _, victim: _ } => {}
        }
        count("the number of locked inodes", locked.len(), LOCKED_MAX)?;
        validate::name(name)
    }

    fn changes(&self) -> Vec<Part> {
        vec![Part::Item(entry_key(&self.name))]
    }

    fn reads(&self, _: &InodeState) -> Reads {
        Reads { part: self.changes().pop(), ..Reads::default() }
    }

    /// It gets here only if no home has adopted it, and the reply cache has no answer. That closes it (rule 17).
    fn apply(&self, _: &mut View) -> Step<Made> {
        refuse(Conflict::Aborted)
    }
}

/// Like a [`Lookup`] that waits for no intent, and passes no change in flight. The first place in a line takes its victim
/// from this, and must not wait for another transaction (rule 9).
///
/// It refuses a caller that may not remove the file, as an unlink would.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Peek(pub Name);

impl Operation for Peek {
    type Output = Option<DirEntry>;
    const PROPERTIES: Properties = Properties::READ;

    fn validate(&self, _: Sender) -> Checked {
        validate::name(&self.0)
    }

    fn apply(&self, inode: &mut View) -> Step<Option<DirEntry>> {
        match inode.permission()?.access(Rights::WRITE) {
            Err(refusal) if self.lookup().apply(inode)?.is_some_and(|it| it.kind != Kind::Directory) => {
                Err(refusal.into())
            }
            _ => search(inode, &self.0),
        }
    }

    fn read_at_once(&self, view: &CommittedView<InodeState>, caller: &Identity) -> Option<Option<DirEntry>> {
        let (attrs, lists) = (view.latest().attrs()?, &view.latest().lists);
        Check { caller, file: Permissions::of(view.id(), &attrs), lists }.access(Rights::WRITE).ok()?;
        view.item(&entry_key(&self.0))?;
        self.lookup().read_at_once(view, caller)
    }
}

impl Peek {
    fn lookup(&self) -> Lookup {
        Lookup { name: self.0.clone(), with_attrs: false, with_contents: false }
    }
}
