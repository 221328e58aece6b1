//! An object's items: a sorted map from keys to values, copied whole to all six servers.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::Deserialize;

/// An item's key. Its first byte names a **family** of items. The first is the reply cache, the last has the
/// advisory locks, and the rest are the state machine's alone.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
pub struct Key(pub Bytes);

impl Key {
    /// The family of the reply cache.
    pub const REPLY_CACHE: u8 = 0;
    /// The family of [advisory locks](crate::metadata::AdvisoryLockId::key).
    pub const ADVISORY_LOCKS: u8 = u8::MAX - 1;

    /// The key of the item called `name` in a family.
    pub fn new(family: u8, name: &[u8]) -> Self {
        Self([&[family], name].concat().into())
    }

    /// Every key.
    pub fn all() -> Range<Self> {
        Self::default()..Self(Bytes::from_static(&[u8::MAX]))
    }

    /// Every key of a family.
    pub fn family(family: u8) -> Range<Self> {
        Self::new(family, &[])..Self::new(family + 1, &[])
    }

    /// The key without its family.
    pub fn name(&self) -> Bytes {
        self.0.slice(self.0.len().min(1)..)
    }

    /// The least key above this one.
    pub fn next(&self) -> Self {
        Self([&self.0[..], &[0]].concat().into())
    }
}

/// The items at the start of a range of keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Page {
    /// The items, in the order of their keys.
    pub items: Vec<(Key, Bytes)>,
    /// The page is complete up to this key, and not including it.
    pub end: Key,
}

/// Whether changes delete a name or an attribute, and so may make room. Replies and locks come and go all the time.
pub fn deletes_users_item(changes: &BTreeMap<Key, Option<Bytes>>) -> bool {
    let is_users = |key: &Key| !matches!(key.0.first(), Some(&(Key::REPLY_CACHE | Key::ADVISORY_LOCKS)));
    changes.iter().any(|(key, value)| value.is_none() && is_users(key))
}
