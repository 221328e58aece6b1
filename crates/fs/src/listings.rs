//! Fetching the attributes of a directory's entries together, for programs such as `ls -l`, `find` and `tar`.
//!
//! A listing itself fetches none, because globs and searches for modules want only the names. It leaves a note of each
//! page that it gave. The first lookup of an entry that is not cached then fetches that entry's whole page.

use std::collections::BTreeSet;

use futures::future::join_all;
use parking_lot::Mutex;
use sixfold_protocol::InodeId;

use crate::Client;
use crate::item::position_of;
use crate::ops::{LeaseListed, List};

/// Enough for a directory of half a million entries.
const PAGES_MAX: usize = 4096;

/// The pages that have been listed and not fetched, each by its directory and the position after which it begins.
#[derive(Default)]
pub(crate) struct Listings(Mutex<BTreeSet<(InodeId, u64)>>);

impl Listings {
    pub(crate) fn note_page(&self, dir: InodeId, after: u64) {
        let mut pages = self.0.lock();
        if pages.len() >= PAGES_MAX {
            pages.clear();
        }
        pages.insert((dir, after));
    }

    /// Caches the attributes of the entries that were listed with `name`, unless that has been tried. Errors are left for
    /// the calls that need those attributes to meet.
    pub(crate) async fn fetch_page(&self, client: &Client, dir: InodeId, name: &[u8]) {
        let Some(after) = self.take_page(dir, position_of(name)) else { return };
        let listed = client.apply(dir, List(after)).await.unwrap_or_default();
        let uncached =
            || listed.iter().map(|line| line.entry.inode).filter(|inode| !client.is_cached(*inode));
        if uncached().filter(|inode| inode.group() == dir.group()).count() > 1 {
            _ = client.apply(dir, LeaseListed(after)).await;
        }
        join_all(uncached().map(|inode| client.stat(inode))).await;
    }

    fn take_page(&self, dir: InodeId, position: u64) -> Option<u64> {
        let mut pages = self.0.lock();
        let page = *pages.range((dir, 0)..(dir, position)).next_back()?;
        pages.take(&page).map(|(_, after)| after)
    }
}
