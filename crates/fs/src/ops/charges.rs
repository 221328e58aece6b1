//! The room that a change needs because of snapshots, and for what it writes in order to delete.
//!
//! Only deleting may go on until a set's disks are at their floor. So whatever else makes the stores write more than it
//! frees must pass a check here, unless it checks for data or names of its own.

use sixfold_log::{Growth, Object};

use super::{Edit, EmptyInTurn, Op, Step};
use crate::inode::InodeState;

/// A hole must free so many stripes for each that it rewrites at its edges. Fewer may leave no whole block dead.
const FREED_PER_EDGE: u64 = 8;

/// An inode's first change after a snapshot makes the stores keep a version of it.
pub(super) fn charge_for_kept_version(object: &Object<InodeState>, op: &Op) -> Step<()> {
    if object.is_as_in_a_snapshot() && op.begins_change() && !op.is_free_of_charge() {
        object.check_room(Growth::Slight)?;
    }
    Ok(())
}

/// What it does to a file to zero some of it.
pub(super) struct Hole {
    /// The stripes that it takes out of the file.
    pub freed: u64,
    /// Those that it rewrites.
    pub edges: u64,
    pub is_whole_file: bool,
}

/// What a snapshot has is not freed, and each hole in it takes rows of its own.
pub(super) fn charge_for_hole(
    object: &Object<InodeState>,
    Hole { freed, edges, is_whole_file }: Hole,
) -> Step<()> {
    let pays_for_itself = match object.may_be_in_a_snapshot() {
        true => is_whole_file || freed + edges == 0,
        false => freed >= edges * FREED_PER_EDGE,
    };
    if !pays_for_itself {
        object.check_room(Growth::Slight)?;
    }
    Ok(())
}

impl Op {
    /// Whether this deletes, or must not fail since a program has been answered already or may only be loading.
    fn is_free_of_charge(&self) -> bool {
        match self {
            Self::SetAttrs(set) | Self::EmptyInTurn(EmptyInTurn { set, .. }) => set.size == Some(0),
            Self::SetXattr(set) => set.value.is_none(),
            Self::Vote(vote) => !vote
                .intent
                .edits
                .iter()
                .any(|edit| matches!(edit, Edit::Link(_) | Edit::Move(_) | Edit::Touch(_))),
            Self::BeginTurn(_) | Self::TakePageLease(_) | Self::SaveWrites(_) => true,
            _ => false,
        }
    }
}
