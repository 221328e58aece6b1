//! Extended attributes.

use bytes::Bytes;
use sixfold_protocol::Error;
use sixfold_protocol::item::{Family, Name};
use sixfold_protocol::op::Outcome;

use super::{Step, View};
use crate::Rights;

/// Keeps the list of an inode's names within the 64 KiB that Linux will return.
const XATTRS_MAX: usize = 255;

impl View<'_> {
    pub(super) fn xattr(&mut self, name: &Name) -> Step<Bytes> {
        self.permission()?.xattr(name, Rights::READ)?;
        Ok(self.item(&Family::Xattr.key(name))?.ok_or(Error::NoXattr)?)
    }

    pub(super) fn xattr_names(&mut self) -> Step<Vec<Name>> {
        Ok(self.items(Family::Xattr.keys(), usize::MAX)?.iter().map(|(key, _)| key.name()).collect())
    }

    pub(super) fn set_xattr(
        &mut self,
        name: &Name,
        value: Option<Bytes>,
        exists: Option<bool>,
    ) -> Step<Outcome> {
        let attrs = self.attrs()?;
        self.permission()?.xattr(name, Rights::WRITE)?;
        let names = self.xattr_names()?;
        let found = names.contains(name);
        if exists == Some(!found) {
            return Err(if found { Error::Exists } else { Error::NoXattr }.into());
        }
        if value.is_some() {
            self.check_room()?;
            if !found && names.len() >= XATTRS_MAX {
                return Err(Error::ValueTooLarge.into());
            }
        }
        self.store_item(Family::Xattr.key(name), value);
        self.store_attrs(attrs);
        Ok(Outcome::Done)
    }
}
