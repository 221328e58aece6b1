//! The stripes and names that a log entry replaces, kept until it commits so that reads need not wait for it.

use std::ops::Range;

use bytes::Bytes;
use sixfold_protocol::STRIPE;
use sixfold_protocol::item::Key;
use sixfold_protocol::runs::stripes_of;

use super::Cache;
use crate::{COPY_BYTES, StateMachine};

/// A read waits for a larger change, and spares its writer the copy.
const KEPT_STRIPES_MAX: u64 = 8;

/// In the order of the changes, each with its old value if that was kept.
#[derive(Default)]
pub(crate) struct Overwritten {
    stripes: Vec<(Range<u64>, Option<Bytes>)>,
    items: Vec<(Key, Option<Option<Bytes>>)>,
}

impl Overwritten {
    /// Must come before these stripes change in `cache`.
    pub(crate) fn note<S: StateMachine>(&mut self, cache: &Cache<S>, stripes: Range<u64>) {
        let bytes = stripes.start.saturating_mul(STRIPE as u64)..stripes.end.saturating_mul(STRIPE as u64);
        let is_kept = stripes.end - stripes.start <= KEPT_STRIPES_MAX && cache.gaps(stripes).is_empty();
        self.stripes.push((bytes.clone(), is_kept.then(|| cache.read(bytes))));
    }

    /// The same for an item.
    pub(crate) fn note_item<S: StateMachine>(&mut self, cache: &Cache<S>, key: &Key) {
        self.items.push((key.clone(), cache.item(key).map(Option::<&Bytes>::cloned)));
    }

    pub(crate) fn append(&mut self, mut later: Self) {
        self.stripes.append(&mut later.stripes);
        self.items.append(&mut later.items);
    }

    /// An item as it was before some entries, which come oldest first, if any of them changes it.
    pub(crate) fn item_before<'a>(
        entries: impl Iterator<Item = &'a Self>,
        key: &Key,
    ) -> Option<Option<Bytes>> {
        entries.flat_map(|entry| &entry.items).find(|(changed, _)| changed == key)?.1.clone()
    }

    /// A few bytes as they were before the newest entries in `cache`, which come oldest first.
    pub(crate) fn read_before<'a, S: StateMachine>(
        entries: impl DoubleEndedIterator<Item = &'a Self>,
        cache: &Cache<S>,
        bytes: Range<u64>,
    ) -> Option<Bytes> {
        if bytes.is_empty() {
            return Some(Bytes::new());
        }
        if bytes.end - bytes.start > COPY_BYTES as u64 || !cache.gaps(stripes_of(bytes.clone())).is_empty() {
            return None;
        }
        let mut data = Vec::from(cache.read(bytes.clone()));
        for (changed, old) in entries.flat_map(|entry| &entry.stripes).rev() {
            let shared = changed.start.max(bytes.start)..changed.end.min(bytes.end);
            if !shared.is_empty() {
                let from = |start: u64| (shared.start - start) as usize..(shared.end - start) as usize;
                data[from(bytes.start)].copy_from_slice(&old.as_ref()?[from(changed.start)]);
            }
        }
        Some(data.into())
    }
}
