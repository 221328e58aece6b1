//! Reading and changing access lists. They are leased, recalled and ordered just as the mode is.

use serde::Deserialize;
use sixfold_log::{CommittedView, Growth, Properties, Reads};
use sixfold_protocol::read_lease::Part;
use sixfold_protocol::validate::{Checked, Sender};

use super::{Operation, SetAttrs, StatPermissions, Step, View};
use crate::access_list::{Access, AccessList, ListKind};
use crate::identity::Identity;
use crate::inode::{InodeState, Kind};
use crate::{Error, validate};

/// Like [`StatPermissions`], with the lists.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct StatAccess;

impl Operation for StatAccess {
    type Output = Access;
    const PROPERTIES: Properties = StatPermissions::PROPERTIES;
    no_limits!();

    fn reads(&self, state: &InodeState) -> Reads {
        StatPermissions.reads(state)
    }

    fn apply(&self, inode: &mut View) -> Step<Access> {
        Ok(Access { attrs: inode.attrs()?.shown(), lists: inode.state().lists.clone() })
    }

    fn read_at_once(&self, view: &CommittedView<InodeState>, _: &Identity) -> Option<Access> {
        let state = view.stable_part()?;
        Some(Access { attrs: state.attrs()?.shown(), lists: state.lists.clone() })
    }
}

/// Sets one of an inode's lists, or removes it. An access list sets the mode too.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct SetList {
    pub kind: ListKind,
    pub list: Option<AccessList>,
}

impl Operation for SetList {
    type Output = ();
    const PROPERTIES: Properties = Properties::WRITE;

    fn validate(&self, _: Sender) -> Checked {
        let Self { kind: _, list } = self;
        list.iter().try_for_each(validate::access_list)
    }

    fn changes(&self) -> Vec<Part> {
        vec![Part::Stable]
    }

    fn apply(&self, inode: &mut View) -> Step<()> {
        let (attrs, check) = (inode.attrs()?, inode.permission()?);
        let chmod = |mode| SetAttrs { mode: Some(mode), ..SetAttrs::default() };
        let mode = match (self.kind, &self.list) {
            _ if attrs.kind == Kind::Symlink => Err(Error::Invalid),
            (ListKind::Default, Some(_)) if attrs.kind != Kind::Directory => Err(Error::Denied),
            (ListKind::Access, Some(list)) => check.set_attrs(&chmod(attrs.mode & !0o777 | list.mode)),
            _ => check.ownership().map(|()| attrs.mode),
        }?;
        let grants = self.list.as_ref().and_then(|list| list.grants.clone());
        if grants.is_some() {
            inode.check_room(Growth::Slight)?;
        }
        chmod(mode).carry_out(inode, mode)?;
        let lists = &mut inode.state_mut().lists;
        match self.kind {
            ListKind::Default => lists.default = self.list.clone(),
            ListKind::Access => {
                lists.has_lost_grants = grants.is_none() && (lists.has_lost_grants || lists.grants.is_some());
                lists.grants = grants;
            }
        }
        Ok(())
    }
}
