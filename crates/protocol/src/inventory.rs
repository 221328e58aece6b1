//! Listing the inodes of some buckets on several servers, a page at a time.
//!
//! A writer chooses its inodes' ids, so one bucket can hold any number of them. A server lists while its clients wait,
//! and so ends each [`Page`] after a fixed amount of work. The pages of different servers end at different inodes. What
//! one server has not yet listed would look missing there, so a [`Cursor`] cuts them all to the shortest.

use std::collections::BTreeMap;

use serde::Deserialize;

use crate::InodeId;
use crate::entry::ReplicaState;
use crate::query::{BUCKETS, bucket_of};

/// The most buckets in a [`Scope`]. Even an empty bucket costs a search of the index.
pub const SCOPE_BUCKETS_MAX: usize = 256;

/// What to list, in the order of buckets and then of inodes.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Scope {
    /// In rising order.
    pub buckets: Vec<u16>,
    /// The inode of the first bucket at which to begin, if not at that bucket's start.
    pub from: Option<InodeId>,
}

impl Scope {
    /// The whole of one bucket.
    pub fn of_bucket(bucket: u16) -> Self {
        Self { buckets: vec![bucket], from: None }
    }
}

/// One server's inodes in the first part of a [`Scope`].
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
pub struct Page {
    /// Every inode of the scope that comes before `next`.
    pub inodes: BTreeMap<InodeId, ReplicaState>,
    /// Where the page ends, unless it covers the whole scope.
    pub next: Option<InodeId>,
}

/// What is left of a listing.
#[derive(Debug)]
pub struct Cursor(Scope);

impl Cursor {
    /// Will list `buckets`, which must be in rising order.
    pub fn new(buckets: impl IntoIterator<Item = u16>) -> Self {
        Self(Scope { buckets: buckets.into_iter().collect(), from: None })
    }

    /// Will list every bucket.
    pub fn over_all_buckets() -> Self {
        Self::new(0..BUCKETS as u16)
    }

    /// How many buckets have not been listed to their end.
    pub fn buckets_left(&self) -> usize {
        self.0.buckets.len()
    }

    /// What to ask each server for next, unless the listing is complete.
    pub fn scope(&self) -> Option<Scope> {
        let buckets = Vec::from_iter(self.0.buckets.iter().copied().take(SCOPE_BUCKETS_MAX));
        (!buckets.is_empty()).then_some(Scope { buckets, from: self.0.from })
    }

    /// Cuts the servers' pages of the current [`scope`](Self::scope) to the part that all cover, and moves past that part.
    pub fn advance<'a>(&mut self, pages: impl IntoIterator<Item = &'a mut Page>) {
        let (pages, place) = (Vec::from_iter(pages), |inode| (bucket_of(inode), inode));
        self.0.from = pages.iter().filter_map(|page| page.next).min_by_key(|next| place(*next));
        let Some(next) = self.0.from else {
            self.0.buckets.drain(..SCOPE_BUCKETS_MAX.min(self.buckets_left()));
            return;
        };
        self.0.buckets.retain(|bucket| *bucket >= bucket_of(next));
        for page in pages {
            page.inodes.retain(|inode, _| place(*inode) < place(next));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// A server whose pages have at most `room` inodes.
    fn page(stored: &BTreeSet<(u16, InodeId)>, scope: &Scope, room: usize) -> Page {
        let rest = stored.range((scope.buckets[0], scope.from.unwrap_or_default())..);
        let mut rest = rest.filter(|(bucket, _)| scope.buckets.contains(bucket)).map(|(_, inode)| *inode);
        let inodes = rest.by_ref().take(room).map(|inode| (inode, ReplicaState::default())).collect();
        Page { inodes, next: rest.next() }
    }

    #[test]
    fn each_inode_is_listed_once_and_by_all_the_servers_that_have_it_at_the_same_time() {
        let is_wanted = |bucket: &u16| !bucket.is_multiple_of(5);
        let all = (1..20_000).map(|number| InodeId(number * 7919)).map(|inode| (bucket_of(inode), inode));
        let stores = [1, 2, 3].map(|step| BTreeSet::from_iter(all.clone().step_by(step)));
        let (mut cursor, mut seen) = (Cursor::new((0..BUCKETS as u16).filter(is_wanted)), BTreeSet::new());
        while let Some(scope) = cursor.scope() {
            let mut pages =
                [(0, 700), (1, 30), (2, 11)].map(|(slot, room)| page(&stores[slot], &scope, room));
            cursor.advance(&mut pages);
            for inode in BTreeSet::from_iter(pages.iter().flat_map(|page| page.inodes.keys().copied())) {
                let place = (bucket_of(inode), inode);
                let listed = pages.each_ref().map(|page| page.inodes.contains_key(&inode));
                assert_eq!(listed, stores.each_ref().map(|store| store.contains(&place)));
                assert!(seen.insert(place));
            }
        }
        assert_eq!(seen, all.filter(|(bucket, _)| is_wanted(bucket)).collect());
    }
}
