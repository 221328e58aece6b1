//! What the file system keeps in an inode's items.

use std::ops::Range;

use bytes::Bytes;
use serde::Deserialize;
use sixfold_protocol::item::Key;
use sixfold_protocol::{ClientId, InodeId, wire};

use crate::inode::Kind;
use crate::pointer::Stamp;

/// A name in a directory, or of an extended attribute.
pub type Name = Bytes;

/// The most bytes in a name.
pub const NAME_BYTES_MAX: usize = 255;
/// The most bytes in an extended attribute's value.
pub const XATTR_BYTES_MAX: usize = 64 << 10;
/// The extended attribute in which Samba keeps Windows' permissions. As on a local disk, anybody may read it and only root set it.
pub const NTACL: &[u8] = b"security.NTACL";
/// The most bytes in a symlink's target.
pub const TARGET_BYTES_MAX: usize = 4095;

/// Positions must fit a signed offset. The first few are left for `.` and `..`, and the upper half for bookmarks.
pub(crate) const POSITIONS: Range<u64> = 16..(1 << 62) + 16;

/// What a name in a directory leads to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct DirEntry {
    /// The inode.
    pub inode: InodeId,
    /// The inode's type, which never changes.
    pub kind: Kind,
    /// Which of the inode's links this is. An entry from before disk format 10 has zeros.
    pub stamp: Stamp,
}

impl DirEntry {
    /// An entry without a stamp.
    pub const fn new(inode: InodeId, kind: Kind) -> Self {
        Self { inode, kind, stamp: Stamp { id: 0, renames: 0 } }
    }

    /// Decodes a stored entry, unless no honest client could have made it. Any writer can store any bytes, and a mount
    /// hands the id to the kernel, for which 0, 1 and the ids of aliases have other meanings.
    pub(crate) fn decode(value: &[u8]) -> Option<Self> {
        wire::decode(value).ok().filter(|&Self { inode, kind, stamp: _ }| {
            inode > InodeId::ROOT && inode < InodeId::END && inode.is_directory() == (kind == Kind::Directory)
        })
    }
}

/// The families of item. Their numbers are stored.
#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Family {
    /// A directory's entries, in the order of their positions.
    DirEntry = Key::REPLY_CACHE + 1,
    /// Extended attributes.
    Xattr,
    /// A symlink's target.
    Target,
    /// For each client, the records of the last few transactions that this directory voted for.
    VoteSlot,
    /// The inode's own [names](crate::pointer), by their ids.
    Pointer,
    /// On a set's counter, the replies that other inodes have dropped.
    KeptReply,
    /// On a set's counter, the tokens of the locks that deleted files still had.
    KeptToken,
    /// On set 0's counter, the [catalog](crate::snapshots::Catalog) of snapshots.
    Catalog = 0x80,
    /// On set 0's counter, the [quotas](crate::quotas::Quotas).
    Quotas,
}

impl Family {
    /// The key of the item called `name`.
    pub fn key(self, name: &[u8]) -> Key {
        Key::new(self as u8, name)
    }

    /// Every key of the family.
    pub fn keys(self) -> Range<Key> {
        Key::family(self as u8)
    }
}

/// The key of a directory entry. It starts with a hash of the name, the entry's **position**, so that a listing can
/// resume from a number however the directory has changed.
pub fn entry_key(name: &[u8]) -> Key {
    Family::DirEntry.key(&[&position_of(name).to_be_bytes(), name].concat())
}

/// Where a name comes in a listing. Anybody can make names that have the same position.
pub(crate) fn position_of(name: &[u8]) -> u64 {
    (xxhash_rust::xxh3::xxh3_64(name) >> 2) + POSITIONS.start
}

/// The keys of all directory entries whose positions lie after `position`.
pub(crate) fn entries_after(position: u64) -> Range<Key> {
    Family::DirEntry.key(&position.saturating_add(1).to_be_bytes())..Family::DirEntry.keys().end
}

/// Takes the key of a directory entry apart.
pub fn position_and_name(key: &Key) -> Option<(u64, Name)> {
    let position = key.0.get(1..)?.first_chunk()?;
    Some((u64::from_be_bytes(*position), key.0.slice(9..)))
}

/// The key of one of a client's vote slots.
pub fn vote_slot_key(client: ClientId, number: u32) -> Key {
    Family::VoteSlot.key(&[&client.0.to_be_bytes()[..], &number.to_be_bytes()].concat())
}
