//! Seals, which make inodes immutable for good. `docs/design/seals.md` has the rules.

use serde::Deserialize;
use sixfold_log::Properties;
use sixfold_protocol::InodeId;
use sixfold_protocol::read_lease::Part;

use super::{Edit, Op, Operation, Step, View};
use crate::Error;
use crate::identity::Privileges;
use crate::inode::{Attrs, InodeState, Kind, Life, Seal};

/// Raises an inode's seal. No time moves, so programs that go by the ctime see no change.
///
/// [`Seal::Fixed`] must be asked only for what has been found in a directory that was sealed already.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct SetSeal(pub Seal);

impl Operation for SetSeal {
    type Output = ();
    const PROPERTIES: Properties = Properties::IDEMPOTENT_WRITE;
    no_limits!(0);

    fn changes(&self) -> Vec<Part> {
        vec![Part::Stable]
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        inode.permission()?.ownership()?;
        let attrs = inode.attrs()?;
        let seal = match (attrs.seal, self.0) {
            _ if inode.id() == InodeId::ROOT => return Err(Error::NotPermitted.into()),
            (Seal::Top | Seal::Ending, Seal::Ending) => Seal::Ending,
            (Seal::Ending, _) => return Err(Error::Gone(inode.id()).into()),
            (_, Seal::Ending) => return Err(Error::Invalid.into()),
            (_, Seal::Fixed) if attrs.kind != Kind::Directory && attrs.links != 1 => Seal::Top,
            (_, wanted) => wanted,
        };
        if seal <= attrs.seal {
            return Ok(());
        }
        inode.wait_under_pause(|edit| edit.name().is_some())?;
        inode.wait_for_intents(Edit::changes_pointers)?;
        if attrs.kind == Kind::File && (inode.state().page_holder.is_some() || inode.state().is_locked()) {
            return Err(Error::InUse.into());
        }
        let seq = inode.seq();
        let state = inode.state_mut();
        (state.life, state.permissions_changed_after) = (Life::Alive(Attrs { seal, ..attrs }), Some(seq));
        Ok(())
    }
}

/// Refuses what would change a sealed inode. A vote's edits are judged one by one.
pub(super) fn check_op(state: &InodeState, op: &Op) -> Step<()> {
    let Some(attrs) = state.attrs().filter(|attrs| attrs.seal != Seal::None) else { return Ok(()) };
    let is_refused = match op {
        Op::Vote(_) | Op::SetSeal(_) => false,
        // A mount grants a shared lock on such a file without asking.
        Op::TakeFileLock(take) => take.lock.exclusive && attrs.kind == Kind::File,
        _ => op.begins_change(),
    };
    if is_refused { Err(Error::Sealed.into()) } else { Ok(()) }
}

impl View<'_, '_> {
    /// Refuses an edit of a sealed directory's names, or a further name for a sealed file.
    pub(super) fn check_unsealed(&self) -> Step<()> {
        let may_pass = self.permission()?.caller.privileges == Privileges::PastSeals;
        if may_pass || self.attrs()?.seal == Seal::None { Ok(()) } else { Err(Error::Sealed.into()) }
    }
}
