//! Extended attributes.

use crate::inode::InodeState;
use bytes::Bytes;
use serde::Deserialize;
use sixfold_log::{Growth, Properties, Reads};
use sixfold_protocol::validate::{Checked, Sender, count};

use super::{Operation, StatAccess, Step, View};
use crate::access_list::ListKind;
use crate::item::{Family, Name, XATTR_BYTES_MAX};
use crate::{Error, Rights, validate};

/// Keeps the list of an inode's names within the 64 KiB that Linux will return.
const XATTRS_MAX: usize = 255;

/// Gives the value of an extended attribute.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct GetXattr(pub Name);

impl Operation for GetXattr {
    type Output = Bytes;
    const PROPERTIES: Properties = Properties { reply_bytes: XATTR_BYTES_MAX, ..Properties::READ };

    fn validate(&self, _: Sender) -> Checked {
        validate::name(&self.0)
    }

    fn reads(&self, state: &InodeState) -> Reads {
        ListXattrs.reads(state)
    }

    fn apply(&self, inode: &mut View) -> Step<Bytes> {
        inode.permission()?.xattr(&self.0, Rights::READ)?;
        Ok(inode.bounded_item(&Family::Xattr.key(&self.0), XATTR_BYTES_MAX)?.ok_or(Error::NoXattr)?)
    }
}

/// Gives the names of the extended attributes, with those of the access lists.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct ListXattrs;

impl Operation for ListXattrs {
    type Output = Vec<Name>;
    const PROPERTIES: Properties = Properties { reply_bytes: XATTR_BYTES_MAX, ..Properties::READ };
    no_limits!();

    fn reads(&self, _: &InodeState) -> Reads {
        Reads { items: Some(Family::Xattr.keys()), ..Reads::default() }
    }

    fn apply(&self, inode: &mut View) -> Step<Vec<Name>> {
        let access = StatAccess.apply(inode)?;
        let lists = ListKind::ALL.into_iter().filter(|kind| access.list(*kind).is_some());
        Ok(lists.map(|kind| kind.xattr_name().into()).chain(stored_names(inode)?).collect())
    }
}

fn stored_names(inode: &mut View) -> Step<Vec<Name>> {
    Ok(inode.items(Family::Xattr.keys(), usize::MAX)?.iter().map(|(key, _)| key.name()).collect())
}

/// Sets an extended attribute, or removes it if there is no value.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct SetXattr {
    pub name: Name,
    pub value: Option<Bytes>,
    /// Whether the attribute must exist beforehand, or must not.
    pub exists: Option<bool>,
}

impl Operation for SetXattr {
    type Output = ();
    const PROPERTIES: Properties = Properties::WRITE;

    fn properties(&self) -> Properties {
        Properties { bytes: self.value.as_ref().map_or(0, Bytes::len), ..Self::PROPERTIES }
    }

    fn validate(&self, _: Sender) -> Checked {
        let Self { name, value, exists: _ } = self;
        validate::name(name)?;
        count("the length of an attribute", value.as_ref().map_or(0, Bytes::len), XATTR_BYTES_MAX)
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        let attrs = inode.attrs()?;
        inode.permission()?.xattr(&self.name, Rights::WRITE)?;
        let names = stored_names(inode)?;
        let found = names.contains(&self.name);
        if self.exists == Some(!found) {
            return Err(if found { Error::Exists } else { Error::NoXattr }.into());
        }
        if self.value.is_some() {
            inode.check_room(Growth::Data)?;
            if !found && names.len() >= XATTRS_MAX {
                return Err(Error::ValueTooLarge.into());
            }
        }
        inode.store_item(Family::Xattr.key(&self.name), self.value.clone());
        inode.store_attrs(attrs);
        Ok(())
    }
}
