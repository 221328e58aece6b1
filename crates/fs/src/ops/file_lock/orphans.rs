//! The operations by which the locks on a file without a name outlive it.

use bytes::Bytes;
use serde::Deserialize;
use sixfold_log::{Growth, Properties};
use sixfold_protocol::item::Key;
use sixfold_protocol::metadata::AdvisoryLockId;
use sixfold_protocol::read_lease::Part;
use sixfold_protocol::validate::{Checked, Sender, count};

use super::{RECORDS_MAX, Table};
use crate::inode::LockRecord;
use crate::item::Family;
use crate::ops::{CollectOrphan, KeepReplies, Operation, Step, View};
use crate::{Error, validate};

/// Like [`CollectOrphan`], but gives the holders whose locks have gone with the file.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct CollectLockedOrphan(pub CollectOrphan);

impl Operation for CollectLockedOrphan {
    type Output = Vec<LockRecord>;
    const PROPERTIES: Properties = CollectOrphan::PROPERTIES;

    fn validate(&self, sender: Sender) -> Checked {
        self.0.validate(sender)
    }

    fn changes(&self) -> Vec<Part> {
        self.0.changes()
    }

    fn apply(&self, inode: &mut View) -> Step<Vec<LockRecord>> {
        let table = Table::of(inode)?;
        self.0.apply(inode)?;
        Ok(table.programs().filter(|_| inode.state().attrs().is_none()).cloned().collect())
    }
}

/// Notes on a counter that each of these tokens had its locks until its file was deleted.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct KeepTokens(pub Vec<AdvisoryLockId>);

impl Operation for KeepTokens {
    type Output = ();
    const PROPERTIES: Properties = KeepReplies::PROPERTIES;

    fn validate(&self, _: Sender) -> Checked {
        count("the number of tokens", self.0.len(), RECORDS_MAX)
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        if !inode.id().is_counter() {
            return Err(Error::Invalid.into());
        }
        inode.check_room(Growth::Data)?;
        self.0.iter().map(item_of).for_each(|(key, value)| inode.store_item(key, Some(value)));
        Ok(())
    }
}

/// Whether a counter has that note of a token.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct FindToken(pub AdvisoryLockId);

impl Operation for FindToken {
    type Output = bool;
    const PROPERTIES: Properties = KeepReplies::PROPERTIES;

    fn validate(&self, sender: Sender) -> Checked {
        validate::own_lock(sender, &self.0)
    }

    fn apply(&self, inode: &mut View) -> Step<bool> {
        let (key, value) = item_of(&self.0);
        Ok(inode.item(&key)? == Some(value))
    }
}

/// The key has only the serial's low bits, which bounds what one client leaves behind.
fn item_of(AdvisoryLockId { client, serial }: &AdvisoryLockId) -> (Key, Bytes) {
    let name = [&client.0.to_be_bytes()[..], &(*serial as u16).to_be_bytes()].concat();
    (Family::KeptToken.key(&name), serial.to_be_bytes().to_vec().into())
}
