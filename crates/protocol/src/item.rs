//! An inode's items: a sorted map, copied whole to all six servers.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::metadata::Kind;
use crate::{ClientId, InodeId};

/// A name in a directory, or of an extended attribute.
pub type Name = Bytes;

/// The most bytes in a name.
pub const NAME_BYTES_MAX: usize = 255;
/// The most bytes in an extended attribute's value.
pub const XATTR_BYTES_MAX: usize = 64 << 10;
/// The most bytes in a symlink's target.
pub const TARGET_BYTES_MAX: usize = 4095;

/// What a name in a directory leads to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirEntry {
    /// The inode.
    pub inode: InodeId,
    /// Its type, which never changes.
    pub kind: Kind,
}

/// An item's key: one byte for its family, then its name. Servers see only bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(pub Bytes);

/// The families of item.
#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Family {
    /// A directory's entries, in the order of their positions.
    DirEntry = 1,
    /// Extended attributes.
    Xattr,
    /// A symlink's target.
    Target,
    /// Each client's recent operations and their outcomes.
    ReplyCache,
    /// For each client, the last few commits that this directory voted for.
    Peg,
}

impl Family {
    /// The key of the item called `name`.
    pub fn key(self, name: &[u8]) -> Key {
        Key([&[self as u8], name].concat().into())
    }

    /// Every key of the family.
    pub fn keys(self) -> Range<Key> {
        self.key(&[])..Key(vec![self as u8 + 1].into())
    }
}

impl Key {
    /// Every key.
    pub fn all() -> Range<Key> {
        Key::default()..Key(Bytes::from_static(&[u8::MAX]))
    }

    /// The key of a directory entry. It starts with a hash of the name, its position, so that a
    /// listing can resume from a number however the directory has changed.
    pub fn entry(name: &[u8]) -> Self {
        // Positions must fit a signed offset, and the first few are left for `.` and `..`.
        let position = (xxhash_rust::xxh3::xxh3_64(name) >> 2) + 16;
        Family::DirEntry.key(&[&position.to_be_bytes(), name].concat())
    }

    /// The keys of all entries whose positions lie after `position`.
    pub fn entries_after(position: u64) -> Range<Key> {
        Family::DirEntry.key(&position.saturating_add(1).to_be_bytes())..Family::DirEntry.keys().end
    }

    /// The position and name in a directory entry's key.
    pub fn as_entry(&self) -> Option<(u64, Name)> {
        let position = self.0.get(1..)?.first_chunk()?;
        Some((u64::from_be_bytes(*position), self.0.slice(9..)))
    }

    /// The key of a client's cached replies.
    pub fn reply_cache(client: ClientId) -> Self {
        Family::ReplyCache.key(&client.0.to_be_bytes())
    }

    /// The key of one of a client's pegs.
    pub fn peg(client: ClientId, number: u32) -> Self {
        Family::Peg.key(&[&client.0.to_be_bytes()[..], &number.to_be_bytes()].concat())
    }

    /// The keys of all of a client's pegs.
    pub fn pegs(client: ClientId) -> Range<Key> {
        Self::peg(client, 0)..Self::peg(client, u32::MAX).next()
    }

    /// The key without its family.
    pub fn name(&self) -> Name {
        self.0.slice(self.0.len().min(1)..)
    }

    /// The least key above this one.
    pub fn next(&self) -> Self {
        Key([&self.0[..], &[0]].concat().into())
    }
}

/// The items at the start of a range of keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// In order of key.
    pub items: Vec<(Key, Bytes)>,
    /// The page is complete up to this key, and not including it.
    pub end: Key,
}
