//! Seals, which make inodes immutable for good. `docs/design/seals.md` has the rules.

use serde::Deserialize;
use sixfold_log::Properties;
use sixfold_protocol::InodeId;
use sixfold_protocol::read_lease::Part;
use sixfold_protocol::validate::{Checked, Sender};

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
        inode.check_sealable(&attrs)?;
        inode.store_seal(Attrs { seal, is_being_sealed: false, ..attrs });
        Ok(())
    }
}

/// The steps before [`SetSeal`], which can be taken back. One that has been begun keeps out all for which that could be refused:
/// changes of a directory's names, and a file's new names, exclusive locks and opens for writing. No kernel keeps anything by it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum PrepareSeal {
    /// Fails where `Begin` would, and changes nothing. It recalls the leases on which an open file may rest.
    Check,
    Begin,
    Undo,
}

impl Operation for PrepareSeal {
    type Output = ();
    const PROPERTIES: Properties = Properties::IDEMPOTENT_WRITE;

    fn validate(&self, _: Sender) -> Checked {
        Ok(())
    }

    fn changes(&self) -> Vec<Part> {
        if *self == Self::Check { Vec::new() } else { vec![Part::Stable] }
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        inode.permission()?.ownership()?;
        let attrs = inode.attrs()?;
        match self {
            _ if inode.id() == InodeId::ROOT => return Err(Error::NotPermitted.into()),
            Self::Undo if attrs.is_being_sealed => {
                inode.store_seal(Attrs { is_being_sealed: false, ..attrs })
            }
            Self::Check | Self::Begin if !attrs.is_closed() => {
                inode.check_sealable(&attrs)?;
                if *self == Self::Begin {
                    inode.store_seal(Attrs { is_being_sealed: true, ..attrs });
                }
            }
            _ => {}
        }
        Ok(())
    }
}

/// Refuses what would change a sealed inode. A vote's edits are judged one by one.
///
/// A file that is only being sealed may have a writer, for whose sake the seal will be refused.
pub(super) fn check_op(state: &InodeState, op: &Op) -> Step<()> {
    let Some(attrs) = state.attrs().filter(Attrs::is_closed) else { return Ok(()) };
    let is_refused = match op {
        Op::Vote(_) | Op::SetSeal(_) | Op::PrepareSeal(_) => false,
        // A mount grants a shared lock on such a file without asking.
        Op::TakeFileLock(take) => take.lock.exclusive && attrs.kind == Kind::File,
        _ => attrs.seal != Seal::None && op.begins_change(),
    };
    if is_refused { Err(Error::Sealed.into()) } else { Ok(()) }
}

impl View<'_, '_> {
    /// Refuses an edit of a sealed directory's names, or a further name for a sealed file.
    pub(super) fn check_unsealed(&self) -> Step<()> {
        let may_pass = self.permission()?.caller.privileges == Privileges::PastSeals;
        if may_pass || !self.attrs()?.is_closed() { Ok(()) } else { Err(Error::Sealed.into()) }
    }

    /// Waits for the changes of names that are under way. A lock on a file that is closed already can only be a shared one.
    fn check_sealable(&self, attrs: &Attrs) -> Step<()> {
        self.wait_under_pause(|edit| edit.name().is_some())?;
        self.wait_for_intents(Edit::changes_pointers)?;
        let is_used = self.state().page_holder.is_some() || self.state().is_locked() && !attrs.is_closed();
        if attrs.kind == Kind::File && is_used { Err(Error::InUse.into()) } else { Ok(()) }
    }

    fn store_seal(&mut self, attrs: Attrs) {
        let seq = self.seq();
        let state = self.state_mut();
        (state.life, state.permissions_changed_after) = (Life::Alive(attrs), Some(seq));
    }
}
