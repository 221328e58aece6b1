//! What the latest lookups have found.
//!
//! The kernel looks a name up just before it asks for that name to be removed or renamed, and a second lookup would cost a
//! round trip. A hint may be wrong in any way, because the directory checks it when it votes.

use std::time::Duration;

use parking_lot::Mutex;
use sixfold_protocol::{InodeId, Instant};

use super::Place;
use crate::Client;
use crate::item::{DirEntry, position_of};

/// Enough that the paths of a few dozen threads seldom push each other's last names out.
const HINTS: usize = 512;
/// What a lookup has found is taken for the name's entry in a change that begins within this time.
const HINT_USED_FOR: Duration = Duration::from_secs(1);

/// Each name has one cell, which it shares with others.
pub(crate) struct Hints(Mutex<Vec<Option<Hint>>>);

#[derive(Clone, Copy)]
struct Hint {
    hash: u64,
    entry: Option<DirEntry>,
    at: Instant,
}

impl Default for Hints {
    fn default() -> Self {
        Self(Mutex::new(vec![None; HINTS]))
    }
}

impl Hints {
    pub(crate) fn note(&self, dir: InodeId, name: &[u8], entry: Option<DirEntry>, now: Instant) {
        let hash = hash(dir, name);
        self.0.lock()[hash as usize % HINTS] = Some(Hint { hash, entry, at: now });
    }

    /// Whether a name has just been looked up.
    pub(super) fn has(&self, (dir, name): &Place, now: Instant) -> bool {
        let hash = hash(*dir, name);
        self.0.lock()[hash as usize % HINTS].is_some_and(|it| it.hash == hash && now - it.at < HINT_USED_FOR)
    }

    /// What all the `names` were found to lead to. The hints are used up, since those names are about to change.
    ///
    /// A hint of an inode that cannot be written is no use: the call would fail for an inode that it may not involve.
    pub(super) fn take(&self, client: &Client, names: &[Place]) -> Option<Vec<Option<DirEntry>>> {
        let take = |(dir, name): &Place| {
            let hash = hash(*dir, name);
            let hint = self.0.lock()[hash as usize % HINTS].take_if(|hint| hint.hash == hash)?;
            let is_writable = hint.entry.is_none_or(|entry| client.is_writable(entry.inode.set()));
            (client.now() - hint.at < HINT_USED_FOR && is_writable).then_some(hint.entry)
        };
        Vec::from_iter(names.iter().map(take)).into_iter().collect()
    }
}

fn hash(dir: InodeId, name: &[u8]) -> u64 {
    position_of(name) ^ dir.scatter()
}
