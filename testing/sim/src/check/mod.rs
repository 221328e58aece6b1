//! The checkers. They know the promises, and nothing of how the protocol keeps them.

mod census;
mod contents;
mod file_locks;
mod linearizable;
mod reference;
mod service;
mod snapshot;
mod spells;

pub(crate) use census::Census;
pub(crate) use file_locks::{LockContext, note_excuses};
pub(crate) use linearizable::linearizable;
pub(crate) use service::{Service, quorum_answered, shares_are_fair};
pub(crate) use snapshot::Picture;
pub(crate) use spells::{Harm, Spell, owed, unrepairable};
