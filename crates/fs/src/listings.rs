//! Fetching a directory's entries together, for programs that go through it, such as `ls -l`, `find`, `tar` and `grep -r`.
//!
//! A listing itself fetches only names, because globs and searches for modules want no more. It leaves a note of each
//! page that it gave. The first lookup of an entry that is not cached then fetches the attributes of that entry's whole page.
//! In a directory that others keep changing it takes two lookups in a row, since their writes would recall all those leases.
//! And once a program reads one file of the page just after another, the small files after it are read ahead.
//!
//! A program that lists one subdirectory after another is on a **walk**. The directories that it has yet to enter are fetched
//! ahead, with their attributes if it has wanted any.

use std::collections::{BTreeSet, VecDeque};
use std::pin::pin;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{join_all, select};
use parking_lot::Mutex;
use sixfold_log::COPY_BYTES;
use sixfold_protocol::timing::Timeout;
use sixfold_protocol::{InodeId, Instant};

use crate::Client;
use crate::inode::{Attrs, Kind};
use crate::item::position_of;
use crate::ops::{LeaseListed, List, Listed, Preload, Read};

/// Enough for a directory of half a million entries.
const PAGES_MAX: usize = 4096;
/// How many pages are remembered: those that a walk has fetched ahead, and those that it will come back to.
const UNREAD_PAGES_MAX: usize = 2 * LEAD_MAX;
/// A walk has begun once so many listings in a row were of directories that earlier ones had shown.
const WALK_STEPS_MIN: u32 = 3;
/// Each of its steps has this many directories fetched, which bounds what a wrong guess wastes.
const DIRECTORIES_PER_STEP: usize = 2;
/// No more are fetched while so many have yet to be entered.
const LEAD_MAX: usize = 16;
const UNENTERED_MAX: usize = 1024;
/// Each file that a program reads has this many others read ahead, which bounds what a wrong guess wastes.
const READ_AHEAD_FILES: usize = 8;
/// The most that is read ahead in one page. It is a quarter of the smallest usual cache.
const READ_AHEAD_BYTES_MAX: u64 = 16 << 20;
/// A program that is slower than this has little to gain, and reads that are further apart may have nothing in common.
const NEXT_READ_WITHIN: Duration = Duration::from_millis(200);
/// How long a lookup waits for the attributes of the entries that were listed with its name.
const PAGE_WITHIN: Timeout = Timeout::new(200, 3);

#[derive(Default)]
pub(crate) struct Listings {
    /// The pages that have been listed and not fetched, each by its directory and the position after which it begins.
    listed: Mutex<BTreeSet<(InodeId, u64)>>,
    /// The pages whose attributes were fetched last, the newest first.
    unread: Mutex<VecDeque<UnreadPage>>,
    walk: Mutex<Walk>,
    /// The directory of the last entry that was not cached, and until when another counts as the next.
    last_miss: Mutex<Option<(InodeId, Instant)>>,
}

#[derive(Default)]
struct Walk {
    /// The subdirectories that listings have shown, the newest listing's first, and whether each has been fetched.
    unentered: VecDeque<(InodeId, bool)>,
    steps: u32,
    wants_attrs: bool,
    wants_contents: bool,
}

impl Walk {
    /// Notes a page of a listing, and gives the directories to fetch.
    fn step(&mut self, dir: InodeId, after: u64, listed: &[Listed]) -> Vec<InodeId> {
        if after == 0 {
            match self.unentered.iter().position(|(other, _)| *other == dir) {
                Some(place) => {
                    self.unentered.remove(place);
                    self.steps = self.steps.saturating_add(1);
                }
                None => *self = Self::default(),
            }
        }
        for line in listed.iter().rev().filter(|line| line.entry.kind == Kind::Directory) {
            self.unentered.push_front((line.entry.inode, false));
        }
        self.unentered.truncate(UNENTERED_MAX);
        if self.steps < WALK_STEPS_MIN || after != 0 {
            return Vec::new();
        }
        let lead = self.unentered.iter().take(4 * LEAD_MAX).filter(|(_, is_fetched)| *is_fetched).count();
        let next = self.unentered.iter_mut().filter(|(_, is_fetched)| !is_fetched);
        let take = |(dir, is_fetched): &mut (InodeId, bool)| {
            *is_fetched = true;
            *dir
        };
        next.take(DIRECTORIES_PER_STEP.min(LEAD_MAX.saturating_sub(lead))).map(take).collect()
    }
}

/// The small files of a page.
struct UnreadPage {
    files: Vec<InodeId>,
    /// Those that nobody has asked for yet.
    left: VecDeque<InodeId>,
    last_read: Option<(InodeId, Instant)>,
}

impl Listings {
    /// Notes the page that a program has been given.
    pub(crate) fn note_page(&self, client: &Client, dir: InodeId, after: u64, listed: &[Listed]) {
        let (ahead, wants_attrs) = {
            let mut walk = self.walk.lock();
            (walk.step(dir, after, listed), walk.wants_attrs)
        };
        for next in ahead {
            let fetcher = client.clone();
            client.spawn(async move {
                match wants_attrs {
                    true => fetcher.listings().fetch_attrs(&fetcher, next, 0).await,
                    false => _ = fetcher.apply(next, List::AfterPosition(0)).await,
                }
            });
        }
        if listed.is_empty() {
            return;
        }
        let mut pages = self.listed.lock();
        if pages.len() >= PAGES_MAX {
            pages.clear();
        }
        pages.insert((dir, after));
    }

    /// Caches the attributes of the entries that were listed with `name`, unless that has been tried. Errors are left for
    /// the calls that need those attributes to meet, and so are long waits: other entries may be on a set that is down.
    pub(crate) async fn fetch_page(&self, client: &Client, dir: InodeId, name: &[u8]) {
        let Some(after) = self.page_of(dir, position_of(name)) else { return };
        let (now, patience) = (client.now(), client.allow(PAGE_WITHIN, dir.set()));
        let last = self.last_miss.lock().replace((dir, now + patience));
        if !(client.is_cached(dir) || last.is_some_and(|(other, until)| other == dir && now < until)) {
            return;
        }
        self.listed.lock().remove(&(dir, after));
        self.walk.lock().wants_attrs = true;
        let (fetcher, (end, ended)) = (client.clone(), oneshot::channel());
        client.spawn(async move {
            fetcher.listings().fetch_attrs(&fetcher, dir, after).await;
            _ = end.send(());
        });
        select(ended, pin!(client.sleep(patience))).await;
    }

    async fn fetch_attrs(&self, client: &Client, dir: InodeId, after: u64) {
        let listed = client.apply(dir, List::AfterPosition(after)).await.unwrap_or_default();
        let uncached = Vec::from_iter(
            listed.iter().map(|line| line.entry.inode).filter(|inode| !client.is_cached(*inode)),
        );
        if uncached.iter().filter(|inode| inode.group() == dir.group()).count() > 1 {
            _ = client.apply(dir, LeaseListed(after)).await;
        }
        let attrs = join_all(uncached.iter().map(|&inode| client.stat(inode))).await;
        self.note_attrs(
            uncached.into_iter().zip(attrs).filter_map(|(inode, attrs)| Some((inode, attrs.ok()?))),
        );
    }

    fn note_attrs(&self, entries: impl Iterator<Item = (InodeId, Attrs)>) {
        let small = entries.filter(|(_, attrs)| attrs.kind == Kind::File && attrs.size <= COPY_BYTES as u64);
        let files = Vec::from_iter(small.scan(0, |bytes, (inode, attrs)| {
            *bytes += attrs.size;
            (*bytes <= READ_AHEAD_BYTES_MAX).then_some(inode)
        }));
        if !files.is_empty() {
            let mut unread = self.unread.lock();
            unread.truncate(UNREAD_PAGES_MAX - 1);
            unread.push_front(UnreadPage { left: files.clone().into(), files, last_read: None });
        }
    }

    /// Notes that a program is reading the start of a file.
    pub(crate) fn note_read(&self, client: &Client, file: InodeId) {
        let mut unread = self.unread.lock();
        let Some(page) = unread.iter_mut().find(|page| page.files.contains(&file)) else { return };
        page.left.retain(|&other| other != file);
        let now = client.now();
        let is_second = page
            .last_read
            .replace((file, now))
            .is_some_and(|(last, at)| last != file && now - at < NEXT_READ_WITHIN);
        let mut walk = self.walk.lock();
        walk.wants_contents |= is_second && walk.steps >= WALK_STEPS_MIN;
        if is_second || walk.wants_contents {
            for ahead in page.left.drain(..READ_AHEAD_FILES.min(page.left.len())) {
                let reader = client.clone();
                client
                    .spawn(async move { _ = reader.apply(ahead, Preload(Read(0..COPY_BYTES as u64))).await });
            }
        }
        unread.retain(|page| !page.left.is_empty());
    }

    fn page_of(&self, dir: InodeId, position: u64) -> Option<u64> {
        self.listed.lock().range((dir, 0)..(dir, position)).next_back().map(|(_, after)| *after)
    }
}
