//! An inode as one operation sees it.

use std::ops::{Deref, DerefMut};

use bytes::Bytes;
use sixfold_log::{Object, Stop};
use sixfold_protocol::item::Key;
use sixfold_protocol::unless_planted;

use super::Edit;
use super::earlier::Earlier;
use crate::identity::{Identity, Permissions};
use crate::inode::{Attrs, InodeState, Intent, Kind, Life};
use crate::permission::Check;
use crate::{Conflict, Error};

/// The result of a part of an operation, which may have to wait instead.
pub type Step<T> = Result<T, Stop<Error>>;

/// The log's [`Object`], with the caller, and with what all operations need to know of an inode.
pub struct View<'a, 'b> {
    object: &'a mut Object<'b, InodeState>,
    identity: &'a Identity,
    /// If set, the only transactions that a read must wait for.
    earlier: Option<&'a Earlier>,
}

impl<'a, 'b> View<'a, 'b> {
    pub(super) fn new(
        object: &'a mut Object<'b, InodeState>,
        identity: &'a Identity,
        earlier: Option<&'a Earlier>,
    ) -> Self {
        Self { object, identity, earlier }
    }

    /// Holds the operation up behind the first intent that has an edit `in_the_way`.
    pub(super) fn wait_for_intents(&self, in_the_way: impl Fn(&Edit) -> bool) -> Step<()> {
        let blocks = |intent: &&Intent| {
            intent.edits.iter().any(&in_the_way)
                && self.earlier.is_none_or(|earlier| earlier.contains(intent.tx))
        };
        wait_for(self.state().intents.iter().find(blocks))
    }

    /// The same for edits of a directory's names. It waits only once no others can begin, or it might wait for ever.
    pub(super) fn wait_under_pause(&self, in_the_way: impl Fn(&Edit) -> bool) -> Step<()> {
        match self.wait_for_intents(in_the_way) {
            Err(_) if !self.state().is_paused() => {
                unless_planted!(refuse(Conflict::Busy), "chmod-past-a-rename-under-way", Ok(()))
            }
            waited => waited,
        }
    }

    /// Holds a change up behind those of the inode's own names. A file with many names could always have another move under way, so
    /// new ones are kept back meanwhile.
    pub(super) fn wait_for_own_names(&mut self) -> Step<()> {
        if !self.id().is_directory() && self.state().edits().any(Edit::is_move) {
            self.with_notes(|state| state.keep_back(Edit::is_move));
        }
        self.wait_for_intents(Edit::changes_own_name)
    }

    /// The attributes of a live inode. One whose birth is only intended may yet be born, so the operation waits.
    pub(super) fn attrs(&self) -> Step<Attrs> {
        if let Some(attrs) = self.state().attrs() {
            return Ok(attrs);
        }
        wait_for(self.state().intents.first())?;
        Err(Error::Gone(self.id()).into())
    }

    /// The attributes of a regular file.
    pub(super) fn file(&self) -> Step<Attrs> {
        let attrs = self.attrs()?;
        match attrs.kind {
            Kind::File => Ok(attrs),
            Kind::Directory => Err(Error::IsDirectory.into()),
            _ => Err(Error::Invalid.into()),
        }
    }

    /// The attributes of a directory.
    pub(super) fn directory(&self) -> Step<Attrs> {
        let attrs = self.attrs()?;
        if attrs.kind == Kind::Directory { Ok(attrs) } else { Err(Error::NotDirectory.into()) }
    }

    /// The caller and this inode's permissions, ready to be checked.
    pub(super) fn permission(&self) -> Step<Check<'_>> {
        Ok(Check {
            caller: self.identity,
            file: Permissions::of(self.id(), &self.attrs()?),
            lists: &self.state().lists,
        })
    }

    /// An item's value, if it has one. No operation stores more than `bytes_max` there, but a faulty leader can.
    pub(super) fn bounded_item(&mut self, key: &Key, bytes_max: usize) -> Step<Option<Bytes>> {
        match self.item(key)? {
            Some(value) if value.len() > bytes_max => Err(self.damaged(key).into()),
            value => Ok(value),
        }
    }

    /// Stores new attributes, which moves the ctime.
    pub(super) fn store_attrs(&mut self, attrs: Attrs) -> Attrs {
        let attrs = Attrs { ctime: self.wall(), ..attrs };
        let moves_mtime = self.state().attrs().is_some_and(|before| before.mtime != attrs.mtime);
        self.state_mut().life = Life::Alive(attrs);
        self.state_mut().postdate_intents(usize::MAX, attrs.ctime, moves_mtime);
        attrs
    }

    /// Deletes the inode, unless a transaction may still need it.
    pub(super) fn end_life(&mut self) {
        if self.state().intents.is_empty() && self.state().tx_records.is_empty() {
            self.delete();
        }
    }
}

/// Holds the operation up if there is an intent in its way.
pub(super) fn wait_for(intent: Option<&Intent>) -> Step<()> {
    intent.map_or(Ok(()), |intent| refuse(Conflict::Blocked(Box::new(intent.clone()))))
}

/// Fails the operation in a way that its own client deals with.
pub(super) fn refuse<T>(conflict: Conflict) -> Step<T> {
    Err(Error::Conflict(conflict).into())
}

impl<'b> Deref for View<'_, 'b> {
    type Target = Object<'b, InodeState>;

    fn deref(&self) -> &Self::Target {
        self.object
    }
}

impl DerefMut for View<'_, '_> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.object
    }
}

/// Holds an operation up behind the intents that have an edit `in_the_way`, if all have a rank below `waits_below`.
pub(super) fn wait_by_rank(inode: &View, waits_below: u64, in_the_way: impl Fn(&Edit) -> bool) -> Step<()> {
    let mut blockers = inode.state().intents.iter().filter(|intent| intent.edits.iter().any(&in_the_way));
    match blockers.clone().find(|intent| {
        unless_planted!(
            intent.rank >= waits_below,
            "transaction-08-wait-for-any-rank",
            intent.rank >= waits_below && waits_below <= 1
        )
    }) {
        Some(intent) => refuse(Conflict::Outranked { inode: inode.id(), tx: intent.tx }),
        None => wait_for(blockers.next()),
    }
}
