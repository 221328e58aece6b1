//! Tracks what the kernel's page cache may hold, and drops pages before they can mislead.
//!
//! Mappings, `sendfile` and `splice` go through the page cache, which asks nothing about a page that it has. Three kinds
//! of page need care:
//!
//! - A page that a program may store into. It has a [twin](super::twins) for as long as the kernel may have it.
//! - A page that `sendfile` or `splice` has read. It is dropped again at once, since those calls promise fresh bytes.
//! - A **tail**: the page in which a read met the end of the file, and which the kernel has filled up with zeroes.
//!   Those would pass for data once the kernel's size had risen, so every rise must wait for [`Pages::drop_tail`].

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Instant;

use fuser::{INodeNo, OpenAccMode, OpenFlags};
use futures::future::{Either, select};
use parking_lot::Mutex;
use sixfold_fs::Client;
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::timing::{SPLICE_GRACE, SPLICED_PAGES_KEPT_FOR, THREAD_POLL, THREAD_WAIT_MAX};
use sixfold_protocol::{InodeId, WallTime};

use super::ProcReaders;
use super::twins::Twins;
use super::waking::{Progress, Waking};
use crate::kernel::{Kernel, page_bytes};

/// The memory for twins. Beyond it the kernel is made to drop the pages that were read longest ago.
const TWIN_BYTES_MAX: usize = 256 << 20;
const ALL: Range<u64> = 0..u64::MAX;

pub(crate) struct Pages {
    client: Client,
    files: Mutex<HashMap<INodeNo, Cached>>,
    /// The nodes that are open, and have been read through the page cache since they were opened.
    in_use: Mutex<HashMap<INodeNo, InodeId>>,
    /// Those that have been so read while they were open for writing too. Every read and write consults these, so they are
    /// kept apart from a mount's thousands of libraries.
    writably_mapped: Mutex<HashMap<INodeNo, InodeId>>,
    twins: Mutex<Twins>,
    kernel: Arc<dyn Kernel>,
    proc: ProcReaders,
}

#[derive(Default)]
struct Cached {
    reference: Option<sixfold_fs::Reference>,
    /// The open files through which a program could read.
    readers: u32,
    /// Those through which it could make a shared mapping and store into it.
    mappers: u32,
    /// The last copy into a part of a page, until the kernel has surely discarded that page.
    copy: Option<PartialCopy>,
    /// When the last read for the page cache arrived.
    read_at: Option<Instant>,
    /// The kernel has no page whose read arrived before this.
    dropped_at: Option<Instant>,
    /// Every page is at least as new as the file was when it had this ctime.
    current_as_of: Option<WallTime>,
    /// By the offset at which their zeroes begin.
    tails: BTreeMap<u64, Tail>,
    /// The [`PageRead::rise`] of each read that is under way.
    rises: Vec<Weak<AtomicU64>>,
}

#[derive(Clone, Copy, PartialEq)]
struct PartialCopy {
    thread: u32,
    answered_at: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Tail {
    reader: u32,
    noted_at: Instant,
    /// The kernel has asked for the page again, so at most a `splice` that is under way has the old one.
    is_replaced: bool,
}

impl Tail {
    fn new(reader: u32) -> Self {
        Self { reader, noted_at: Instant::now(), is_replaced: false }
    }
}

/// A read for the page cache. The kernel keeps its pages locked until the reply.
pub(super) struct PageRead {
    node: INodeNo,
    pages: Range<u64>,
    thread: u32,
    began: Instant,
    /// The most that the kernel's size may have risen to meanwhile.
    rise: Arc<AtomicU64>,
}

impl PageRead {
    /// Whether the kernel's size may have risen beyond `end`, since the read began or since this was last asked.
    pub(super) fn is_overtaken(&self, end: u64) -> bool {
        self.rise.swap(0, Ordering::Relaxed) > end
    }
}

impl Pages {
    pub(crate) fn new(client: Client, kernel: Arc<dyn Kernel>, proc: ProcReaders) -> Self {
        Self {
            client,
            files: Mutex::default(),
            in_use: Mutex::default(),
            writably_mapped: Mutex::default(),
            twins: Mutex::default(),
            kernel,
            proc,
        }
    }

    pub(crate) fn forget(&self, node: INodeNo) {
        self.files.lock().remove(&node);
        self.in_use.lock().remove(&node);
        self.writably_mapped.lock().remove(&node);
        self.twins.lock().remove(node, ALL, Instant::now());
    }

    /// Pages that were read before the `open` need no twins, because `mmap` empties the page cache.
    pub(crate) fn note_open(&self, node: INodeNo, flags: OpenFlags) {
        let files = &mut *self.files.lock();
        let file = files.entry(node).or_default();
        file.readers += u32::from(flags.acc_mode() != OpenAccMode::O_WRONLY);
        file.mappers += u32::from(flags.acc_mode() == OpenAccMode::O_RDWR);
    }

    /// A release comes after the last write-back through its open file.
    pub(crate) fn note_release(&self, node: INodeNo, flags: OpenFlags) {
        self.with(node, |file| {
            file.readers = file.readers.saturating_sub((flags.acc_mode() != OpenAccMode::O_WRONLY).into());
            file.mappers = file.mappers.saturating_sub((flags.acc_mode() == OpenAccMode::O_RDWR).into());
        });
        if !self.may_have_stores(node) {
            self.writably_mapped.lock().remove(&node);
            self.twins.lock().remove(node, ALL, Instant::now());
        }
        if !self.may_be_read(node) {
            self.with(node, |file| file.reference.take());
            self.in_use.lock().remove(&node);
        }
    }

    /// The files whose cached pages a program could be using.
    pub(crate) fn in_use(&self) -> Vec<(INodeNo, InodeId)> {
        self.in_use.lock().iter().map(|(node, inode)| (*node, *inode)).collect()
    }

    /// The files into whose cached pages a program could be storing.
    pub(crate) fn writably_mapped(&self) -> Vec<(INodeNo, InodeId)> {
        self.writably_mapped.lock().iter().map(|(node, inode)| (*node, *inode)).collect()
    }

    /// Whether a program could be reading the node.
    pub(super) fn may_be_read(&self, node: INodeNo) -> bool {
        self.with(node, |file| file.readers > 0) == Some(true)
    }

    /// Whether a program could be storing into the node's pages.
    pub(crate) fn may_have_stores(&self, node: INodeNo) -> bool {
        self.with(node, |file| file.mappers > 0) == Some(true)
    }

    /// Notes a copy into a part of a page, which the kernel discards when the copier wakes.
    pub(crate) fn note_copier(&self, node: INodeNo, thread: u32, is_answered: bool) {
        let copy = PartialCopy { thread, answered_at: is_answered.then(Instant::now) };
        self.with(node, |file| file.copy = Some(copy));
    }

    /// Must come before an `open` lets a program store into that page. No further such copy begins after
    /// [`note_open`](Self::note_open).
    ///
    /// The copier has the inode's lock until it has finished. `pass_lock` waits for that lock, where `/proc` leaves a doubt.
    pub(super) async fn wait_for_copier<F: Future>(&self, node: INodeNo, pass_lock: impl Fn() -> F) {
        let mut waking = Waking::default();
        while self.may_have_stores(node)
            && let Some(copy) = self.with(node, |file| file.copy).flatten()
        {
            let progress = match copy.answered_at {
                Some(_) => self.proc.progress(copy.thread, &mut waking).await,
                None => Progress::Runnable,
            };
            match progress {
                Progress::Runnable => {
                    self.client.sleep(THREAD_POLL).await;
                    continue;
                }
                Progress::Busy | Progress::Blocked | Progress::Unknown => _ = pass_lock().await,
                Progress::Finished => {}
            }
            self.with(node, |file| file.copy.take_if(|last| *last == copy));
        }
    }

    /// Whether the kernel has ever read the node through its page cache.
    pub(super) fn are_used(&self, node: INodeNo) -> bool {
        self.with(node, |file| file.read_at.is_some()) == Some(true)
    }

    pub(super) fn may_have_any(&self, node: INodeNo) -> bool {
        self.with(node, |file| file.read_at.is_some() && file.read_at >= file.dropped_at) == Some(true)
    }

    pub(super) fn stand(
        &self,
        inode: InodeId,
        node: INodeNo,
    ) -> impl Future<Output = sixfold_fs::Result<Option<sixfold_fs::inode::Attrs>>> + use<> {
        let refer = || self.client.refer(inode, sixfold_protocol::reference::Flags::PAGES);
        self.files.lock().entry(node).or_default().reference.get_or_insert_with(refer).stand()
    }

    pub(super) fn begin_read(
        &self,
        inode: InodeId,
        node: INodeNo,
        pages: Range<u64>,
        thread: u32,
    ) -> PageRead {
        self.in_use.lock().insert(node, inode);
        if self.may_have_stores(node) {
            self.writably_mapped.lock().insert(node, inode);
        }
        let (files, began) = (&mut *self.files.lock(), Instant::now());
        let file = files.entry(node).or_default();
        file.read_at = Some(began);
        file.tails.range_mut(pages.clone()).for_each(|(_, tail)| tail.is_replaced = true);
        let rise = Arc::default();
        file.rises.retain(|rise| rise.strong_count() > 0);
        file.rises.push(Arc::downgrade(&rise));
        PageRead { node, pages, thread, began, rise }
    }

    /// Must come just before the read is answered with `data`.
    ///
    /// `data` can reach beyond the kernel's `size`. The kernel zeroes those bytes in place when it writes the page back, and
    /// when a call extends the file. So that page counts as a tail too. A truncation that is under way may zero anything from
    /// `zeroed_from` on, and then drops these pages.
    pub(super) fn end_read(
        self: &Arc<Self>,
        read: PageRead,
        data: &[u8],
        size: Option<u64>,
        zeroed_from: Option<u64>,
    ) {
        let PageRead { node, pages, thread, began, .. } = read;
        let end = pages.start + data.len() as u64;
        if end < pages.end {
            self.note_tail(node, end, thread);
        }
        if self.may_have_stores(node) {
            self.twins.lock().insert(node, pages.clone(), data, began);
            if let Some(from) = zeroed_from {
                self.twins.lock().cut_all(node, from.max(pages.start)..end);
                // Another call may have passed for the truncation, and these pages take no store of zero.
                self.drop_later(node, from.max(pages.start)..end);
            }
            self.evict();
        }
        if let Some(size) = size.filter(|size| (pages.start..end).contains(size)) {
            self.note_tail(node, size, thread);
            self.note_size(node, size, began);
        }
    }

    /// Drops the pages of a read once the `splice` that wanted them has had its time, so that the next must ask again.
    /// Under a lease, other machines' writes wait for that. A file that keeps changing has no lease, so its pages go sooner.
    pub(super) fn drop_after_use(self: &Arc<Self>, inode: InodeId, read: &PageRead) {
        let (this, node, pages, thread) = (self.clone(), read.node, read.pages.clone(), read.thread);
        let is_leased = self.client.delay_recall(inode);
        self.client.spawn(async move {
            this.client.sleep(if is_leased { SPLICED_PAGES_KEPT_FOR } else { SPLICE_GRACE }).await;
            this.wait_for_reader(thread, Instant::now()).await;
            this.drop_range(node, pages).await;
            if is_leased {
                this.client.allow_recall(inode);
            }
        });
    }

    /// For each byte of pages that are written back, whether a program has stored it.
    pub(crate) fn stored(&self, node: INodeNo, offset: u64, data: &[u8]) -> Vec<bool> {
        let end = offset + data.len() as u64;
        // The kernel cuts a write-back off at its size, and zeroes the rest of that page.
        if !end.is_multiple_of(page_bytes()) {
            self.note_tail(node, end, 0);
            self.note_size(node, end, Instant::now());
        }
        self.twins.lock().stored(node, offset, data)
    }

    /// Notes that the stores in these pages have been committed.
    pub(crate) fn note_committed(self: &Arc<Self>, node: INodeNo, offset: u64, data: &[u8]) {
        self.twins.lock().note_committed(node, offset, data);
        self.evict();
    }

    /// Notes that the kernel may zero a page beyond `size`, if that page was read before `time`. It is then a tail.
    pub(super) fn note_size(&self, node: INodeNo, size: u64, time: Instant) {
        if self.twins.lock().cut(node, size, time) {
            self.with(node, |file| _ = file.tails.entry(size).or_insert(Tail::new(0)));
        }
    }

    /// Empties the node's page cache. The kernel first writes back the pages that have stores.
    pub(crate) async fn drop_all(&self, node: INodeNo) {
        if self.with(node, |file| file.read_at.is_some() && file.read_at >= file.dropped_at) == Some(true) {
            let began = Instant::now();
            self.drop_range(node, ALL).await;
            self.with(node, |file| file.dropped_at = file.dropped_at.max(Some(began)));
        }
    }

    /// Empties the node's page cache if the file has changed since this last did. `ctime` must have just been read.
    /// Returns whether it has changed.
    pub(super) async fn follow(&self, node: INodeNo, ctime: WallTime) -> bool {
        let has_changed = self.with(node, |file| file.current_as_of != Some(ctime)) == Some(true);
        if has_changed {
            self.drop_all(node).await;
            self.with(node, |file| file.current_as_of = Some(ctime));
        }
        has_changed
    }

    /// Drops the pages that have any of these bytes of an inode, under each of its nodes that programs may store into.
    pub(crate) async fn drop_mapped(&self, inode: InodeId, bytes: Range<u64>) {
        for node in self.mapped_nodes(inode) {
            self.drop_range(node, bytes.clone()).await;
        }
    }

    /// The same, if those pages do not show the `data` that a program is about to read. That program knows of another
    /// machine's write, whose notice may still be on its way, and its next store must come after that write.
    pub(crate) async fn drop_if_unlike(&self, inode: InodeId, offset: u64, data: &[u8]) {
        if self.mapped_nodes(inode).into_iter().any(|node| self.twins.lock().are_unlike(node, offset, data)) {
            self.drop_mapped(inode, offset..offset + data.len() as u64).await;
        }
    }

    fn mapped_nodes(&self, inode: InodeId) -> Vec<INodeNo> {
        self.writably_mapped().into_iter().filter(|(_, it)| *it == inode).map(|(node, _)| node).collect()
    }

    /// Drops the pages that `bytes` cover in part, if programs may store into them. After a change to those bytes the
    /// kernel would zero or discard such a page, at a moment that neither its twin nor its stores can allow for.
    pub(crate) async fn drop_edges(&self, node: INodeNo, bytes: Range<u64>) {
        for edge in [bytes.start, bytes.end] {
            if self.are_used(node) && self.may_have_stores(node) && !edge.is_multiple_of(page_bytes()) {
                self.drop_range(node, edge..edge.saturating_add(1)).await;
            }
        }
    }

    /// Must come before anything that may take the kernel's size up to `size`.
    ///
    /// `sendfile` takes its pages and only then reads the size (`filemap_splice_read`), so it is not enough that a tail
    /// has left the cache. Whoever has just taken it must get past that read.
    pub(crate) async fn drop_tail(&self, node: INodeNo, size: u64) {
        let overtake = |rise: Arc<AtomicU64>| _ = rise.fetch_max(size, Ordering::Relaxed);
        self.with(node, |file| file.rises.iter().filter_map(Weak::upgrade).for_each(overtake));
        let began = Instant::now();
        let is_due = |(end, tail): &(&u64, &Tail)| **end < size && tail.noted_at <= began;
        let due = || {
            let tails =
                |file: &mut Cached| file.tails.iter().filter(is_due).map(|(end, it)| (*end, *it)).collect();
            self.with::<Vec<_>>(node, tails).unwrap_or_default()
        };
        let tails = due();
        let Some(&(first, _)) = tails.first() else { return };
        // The drop would wait for a new read of the page, and that read may be waiting for our caller.
        let mut dropping = pin!(self.drop_range(node, first..u64::MAX));
        for _ in 0..THREAD_WAIT_MAX.div_duration_f32(THREAD_POLL) as u32 {
            if due().iter().all(|(_, tail)| tail.is_replaced)
                || matches!(
                    select(&mut dropping, pin!(self.client.sleep(THREAD_POLL))).await,
                    Either::Left(_)
                )
            {
                break;
            }
        }
        self.client.sleep(SPLICE_GRACE).await;
        for (_, tail) in tails {
            self.wait_for_reader(tail.reader, tail.noted_at).await;
        }
        self.with(node, |file| file.tails.retain(|end, tail| !is_due(&(end, tail))));
    }

    /// The thread whose read was answered `at` that time may still be waiting for a processor.
    async fn wait_for_reader(&self, thread: u32, at: Instant) {
        let mut waking = Waking::default();
        while at.elapsed() < THREAD_WAIT_MAX
            && self.proc.progress(thread, &mut waking).await == Progress::Runnable
        {
            self.client.sleep(THREAD_POLL).await;
        }
    }

    fn note_tail(&self, node: INodeNo, end: u64, reader: u32) {
        self.with(node, |file| file.tails.insert(end, Tail::new(reader)));
    }

    /// No read waits for an eviction, because the eviction may be waiting for that read's page.
    fn evict(self: &Arc<Self>) {
        let choose = || self.twins.lock().choose_eviction(TWIN_BYTES_MAX);
        while let Some((node, pages)) = choose() {
            self.drop_later(node, pages);
        }
    }

    pub(super) fn drop_later(self: &Arc<Self>, node: INodeNo, bytes: Range<u64>) {
        let this = self.clone();
        self.client.spawn(async move { this.drop_range(node, bytes).await });
    }

    /// Drops every page that has any of these bytes.
    async fn drop_range(&self, node: INodeNo, bytes: Range<u64>) {
        let began = Instant::now();
        self.kernel.drop_pages(node, bytes.clone()).await;
        self.twins.lock().remove(node, bytes, began);
    }

    fn with<R>(&self, node: INodeNo, work: impl FnOnce(&mut Cached) -> R) -> Option<R> {
        self.files.lock().get_mut(&node).map(work)
    }
}
