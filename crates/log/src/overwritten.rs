//! The stripes that a log entry replaces, kept until it commits so that reads need not wait for it.

use std::ops::Range;

use bytes::Bytes;
use sixfold_protocol::STRIPE;
use sixfold_protocol::runs::stripes_of;

use crate::cache::Cache;
use crate::{COPY_BYTES, StateMachine};

/// A read waits for a larger change, and spares its writer the copy.
const KEPT_STRIPES_MAX: u64 = 8;

/// In the order of the changes, each with its old bytes if those were kept.
#[derive(Default)]
pub(crate) struct Overwritten(Vec<(Range<u64>, Option<Bytes>)>);

impl Overwritten {
    /// Must come before these stripes change in `cache`.
    pub(crate) fn note<S: StateMachine>(&mut self, cache: &Cache<S>, stripes: Range<u64>) {
        let bytes = stripes.start.saturating_mul(STRIPE as u64)..stripes.end.saturating_mul(STRIPE as u64);
        let is_kept = stripes.end - stripes.start <= KEPT_STRIPES_MAX && cache.gaps(stripes).is_empty();
        self.0.push((bytes.clone(), is_kept.then(|| cache.read(bytes))));
    }

    pub(crate) fn append(&mut self, mut later: Self) {
        self.0.append(&mut later.0);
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
        for (changed, old) in entries.flat_map(|entry| &entry.0).rev() {
            let shared = changed.start.max(bytes.start)..changed.end.min(bytes.end);
            if !shared.is_empty() {
                let from = |start: u64| (shared.start - start) as usize..(shared.end - start) as usize;
                data[from(bytes.start)].copy_from_slice(&old.as_ref()?[from(changed.start)]);
            }
        }
        Some(data.into())
    }
}
