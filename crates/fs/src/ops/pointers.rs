//! Reading and changing an inode's [pointers](crate::pointer). Only edits change them.

use std::ops::Range;

use serde::Deserialize;
use sixfold_log::{COPY_BYTES, Properties, Reads};
use sixfold_protocol::item::Key;
use sixfold_protocol::{unless_planted, wire};

use super::{Edit, Operation, Step, View};
use crate::inode::{Attrs, InodeState};
use crate::item::Family;
use crate::pointer::{Pointer, Stamp};
use crate::validate;

/// The most pointers in one [`PointerPage`].
const PAGE_MAX: usize = 64;

/// Gives some of the pointers whose ids are at least this.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct ListPointers(pub u64);

/// What an inode knows of its names.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct PointerPage {
    /// As they are stored, so a directory's size is its count of entries.
    pub attrs: Attrs,
    /// See [`InodeState::unlisted_names`].
    pub unlisted: u32,
    /// In the order of their ids.
    pub pointers: Vec<Pointer>,
}

impl PointerPage {
    /// The id at which the next page begins, if there may be one.
    pub fn next(&self) -> Option<u64> {
        self.pointers.get(PAGE_MAX - 1)?.stamp.id.checked_add(1)
    }
}

impl ListPointers {
    fn keys(&self) -> Range<Key> {
        Pointer::key(self.0)..Family::Pointer.keys().end
    }
}

impl Operation for ListPointers {
    type Output = PointerPage;
    const PROPERTIES: Properties = Properties { reply_bytes: COPY_BYTES, ..Properties::READ };
    no_limits!(0);

    fn reads(&self, _: &InodeState) -> Reads {
        Reads { items: Some(self.keys()), ..Reads::default() }
    }

    fn apply(&self, inode: &mut View) -> Step<PointerPage> {
        inode.wait_for_intents(Edit::changes_pointers)?;
        let (attrs, mut pointers) = (inode.attrs()?, Vec::new());
        for (key, value) in inode.items(self.keys(), PAGE_MAX)? {
            pointers.push(decode(&key, &value).ok_or_else(|| inode.damaged(&key))?);
        }
        Ok(PointerPage { attrs, unlisted: inode.state().unlisted_names(inode.id()), pointers })
    }
}

fn decode(key: &Key, value: &[u8]) -> Option<Pointer> {
    let is_sound = |it: &Pointer| Pointer::key(it.stamp.id) == *key && validate::pointer(it).is_ok();
    wire::decode(value).ok().filter(is_sound)
}

/// The pointer with this id. One that does not decode counts as absent, because a resolve must not fail.
pub(super) fn stored(inode: &mut View, id: u64) -> Step<Option<Pointer>> {
    let key = Pointer::key(id);
    Ok(inode.item(&key)?.and_then(|value| decode(&key, &value)))
}

/// The stamp of the pointer with this id.
pub(super) fn stored_stamp(inode: &mut View, id: u64) -> Step<Option<Stamp>> {
    let sum = inode.state().pointer_sum();
    Ok(match sum.count {
        0 => None,
        1 => Some(sum.stamps).filter(|only| only.id == id),
        _ => stored(inode, id)?.map(|pointer| pointer.stamp),
    })
}

/// Whether a name with this stamp is one of the inode's own. The rename that made it may not be resolved yet.
pub(super) fn is_own(inode: &mut View, stamp: Stamp) -> Step<bool> {
    let is_stored = match stored_stamp(inode, stamp.id)? {
        Some(stored) => stored == stamp,
        None => stamp.is_inherited() && stamp.renames == 0 && inode.state().unlisted_names(inode.id()) > 0,
    };
    let makes_it = |edit: &Edit| matches!(edit, Edit::Touch(touch) if touch.stamp() == Some(stamp));
    Ok(is_stored
        || unless_planted!(
            inode.state().edits().any(makes_it),
            "pointers-overlook-an-unresolved-rename",
            false
        ))
}

/// Stores a pointer whose id is not in use.
pub(super) fn add(inode: &mut View, pointer: &Pointer) {
    inode.state_mut().count_pointer(pointer.stamp, 1);
    inode.store_item(Pointer::key(pointer.stamp.id), Some(wire::encode(pointer).into()));
}

/// Removes the pointer that has exactly this stamp.
pub(super) fn remove(inode: &mut View, stamp: Stamp) {
    inode.state_mut().count_pointer(stamp, -1);
    inode.store_item(Pointer::key(stamp.id), None);
}
