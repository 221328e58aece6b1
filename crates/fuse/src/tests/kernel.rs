//! A twin of Linux's FUSE client, for one regular file. It has the waits and the late wake-ups that the mount must
//! allow for: a lock on the inode, a lock on each page, replies that are discarded, and write-backs that a
//! truncation holds back. A seed decides how long each thread takes to wake.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use fuser::{FileAttr, FileHandle, INodeNo, OpenFlags, Owner};
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use sixfold_fs::Client;
use sixfold_fs::identity::Permissions;
use sixfold_fs::inode::Kind;
use sixfold_fs::item::Name;
use sixfold_fs::ops::SetAttrs;
use sixfold_protocol::InodeId;

use crate::caller::Requester;
use crate::devices::Device;
use crate::failure::Result;
use crate::fd_keeper::Question;
use crate::kernel::{Goal, Kernel, KernelCopy, Lane, page_bytes};
use crate::mount::Mount;
use crate::ops::{Piece, Place, Position, new_inode};

pub(super) const NAME: Name = Name::from_static(b"file");
/// The file never has more.
pub(super) const PAGES: usize = 4;
/// No real thread has so high a number, so `/proc` shows only their states.
const PROGRAM: Requester = Requester { uid: 1, gid: 1, thread: 1 << 23 };
const REFRESHER: Requester = Requester { thread: PROGRAM.thread + 1, ..PROGRAM };
const NOTIFICATION_TAKES: Duration = Duration::from_micros(70);
const RAISER: u32 = PROGRAM.thread + 3;
const MAPPER: u32 = PROGRAM.thread + 4;
const HOLDER: Requester = Requester { thread: PROGRAM.thread + 9, ..PROGRAM };

pub(super) struct SimKernel {
    this: Weak<Self>,
    index: usize,
    client: Client,
    pub(super) mount: OnceLock<Weak<Mount>>,
    rng: Mutex<Rng>,
    copy: Mutex<Copy>,
    inode_lock: tokio::sync::Mutex<()>,
    /// Write-backs share this, and a truncation has it alone (`fuse_set_nowrite`).
    writing_back: tokio::sync::RwLock<()>,
    pages: [tokio::sync::Mutex<Option<Page>>; PAGES],
}

#[derive(Default)]
struct Copy {
    attr: Option<FileAttr>,
    size: u64,
    /// A reply is discarded if this has changed since its request was sent.
    version: u64,
    /// A truncation is under way, during which every other reply is discarded too.
    is_unstable: bool,
    lookups: u64,
    /// The threads that have been woken, and have yet to set a size.
    runnable: Vec<u32>,
    hides_threads: bool,
    turnstile_shuts_at: sixfold_protocol::Instant,
    /// Until then the threads that refresh get no processor.
    starved_until: sixfold_protocol::Instant,
    /// How long they take to return from each call.
    refresh_returns_after: Duration,
    /// For how long a thread can lose its processor between taking a size and making the cut.
    cuts_begin_within: Duration,
    /// Raises and drops share one processor.
    notified_at: sixfold_protocol::Instant,
}

struct Page {
    bytes: Vec<u8>,
    is_dirty: bool,
}

impl SimKernel {
    pub(super) fn new(index: usize, client: Client, seed: u64) -> Arc<Self> {
        let (mount, copy, inode_lock, writing_back, pages) = Default::default();
        Arc::new_cyclic(|this| Self {
            this: this.clone(),
            index,
            client,
            mount,
            rng: Mutex::new(Rng::with_seed(seed)),
            copy,
            inode_lock,
            writing_back,
            pages,
        })
    }

    /// As the option `hidepid` of `/proc` does.
    pub(super) fn hide_threads(&self) {
        self.copy.lock().hides_threads = true;
    }

    pub(super) fn starve_refreshes(&self, time: Duration) {
        self.copy.lock().starved_until = self.client.now() + time;
    }

    pub(super) fn delay_returns_of_refreshes(&self, time: Duration) {
        self.copy.lock().refresh_returns_after = time;
    }

    pub(super) fn delay_cuts(&self, most: Duration) {
        self.copy.lock().cuts_begin_within = most;
    }

    /// As if so much work on other files came first.
    pub(super) fn delay_notifications(&self, time: Duration) {
        self.copy.lock().notified_at = self.client.now() + time;
    }

    /// What `FIONREAD` goes by. This sends no request.
    pub(super) fn size(&self) -> u64 {
        self.copy.lock().size
    }

    /// Whether `sendfile` would stop before this offset, and ask nothing.
    pub(super) fn ends_reads_before(&self, end: u64) -> bool {
        self.size() < end && !self.turnstile_is_shut()
    }

    pub(super) fn turnstile_is_shut(&self) -> bool {
        let now = self.client.now();
        now >= self.copy.lock().turnstile_shuts_at
    }

    /// Where `sendfile` stops.
    pub(super) async fn end_of_read(&self) -> Result<u64> {
        if self.turnstile_is_shut() {
            let Position { inode, node, .. } = self.at(0);
            self.mount()
                .pass_turnstile(inode, node, Question { thread: PROGRAM.thread, since: self.client.now() })
                .await?;
        }
        Ok(self.size())
    }

    /// A `sendfile` of the first page, whose thread loses its processor between taking that and reading the size (`filemap_splice_read`).
    pub(super) async fn send(&self, preempted_for: Duration) -> Result<Vec<u8>> {
        self.end_of_read().await?;
        let mut page = None;
        while page.is_none() {
            self.fault(0).await?;
            page = self.first_page().await;
        }
        self.copy.lock().runnable.push(PROGRAM.thread);
        self.client.sleep(preempted_for).await;
        self.copy.lock().runnable.extract_if(.., |other| *other == PROGRAM.thread).next();
        Ok(page.into_iter().flatten().take(self.size() as usize).collect())
    }

    pub(super) fn node(&self) -> INodeNo {
        self.attr().ino
    }

    pub(super) fn mode(&self) -> u16 {
        self.attr().perm
    }

    pub(super) fn has_pages(&self) -> bool {
        self.pages.iter().any(|page| page.try_lock().is_ok_and(|page| page.is_some()))
    }

    /// The first page as the next fault would find it.
    pub(super) async fn first_page(&self) -> Option<Vec<u8>> {
        self.pages[0].lock().await.as_ref().map(|page| page.bytes.clone())
    }

    pub(super) fn below(&self, bound: u64) -> u64 {
        self.rng.lock().u64(..bound)
    }

    pub(super) async fn open(&self, flags: i32) -> Result<FileHandle> {
        let (place, version) =
            (Place { dir: InodeId::ROOT, node: INodeNo::ROOT, name: NAME }, self.version());
        // The mount times the way from a thread's lookup to its open by the real clock.
        let caller = Requester { thread: PROGRAM.thread + 2, ..PROGRAM };
        self.mount().tree.note_getattr(caller.thread, place.node);
        let attr = self.mount().lookup(place, caller).await?;
        {
            let copy = &mut *self.copy.lock();
            copy.lookups += 1;
            if copy.attr.is_none() {
                (copy.attr, copy.size) = (Some(attr), attr.size);
            }
        }
        self.take_reply(attr, version).await;
        self.stat().await?;
        let Position { inode, node, .. } = self.at(0);
        Ok(self.mount().open(inode, node, OpenFlags(flags), PROGRAM).await?.0)
    }

    /// An `open` with `O_CREAT` whose lookup has found nothing. The kernel has no node until the answer.
    pub(super) async fn create(&self, flags: i32) -> Result<FileHandle> {
        let place = Place { dir: InodeId::ROOT, node: INodeNo::ROOT, name: NAME };
        let new = new_inode(Kind::File, 0o666, Owner { uid: 1, gid: 1, supplementary_gid: None });
        let (attr, handle) = self.mount().create(place, new, 0, OpenFlags(flags), false, PROGRAM).await?;
        self.wake().await;
        *self.copy.lock() = Copy { attr: Some(attr), size: attr.size, lookups: 1, ..Copy::default() };
        self.stat().await.map(|_| handle)
    }

    /// The node stays, with its pages.
    pub(super) fn release(&self, handle: FileHandle) {
        drop(self.mount().handles.take(handle));
    }

    /// Writes the stores back, releases the open file, and forgets the node.
    pub(super) async fn close(&self, handle: FileHandle) {
        self.invalidate(0..u64::MAX).await;
        self.release(handle);
        let node = self.at(0).node;
        let lookups = std::mem::take(&mut *self.copy.lock()).lookups;
        self.mount().forget(node, lookups);
    }

    pub(super) async fn stat(&self) -> Result<u64> {
        Ok(self.getattr(PROGRAM, false).await?.size)
    }

    pub(super) async fn seek_to_end(&self) -> Result<u64> {
        let _locked = self.inode_lock.lock().await;
        self.getattr(PROGRAM, true).await.map(|_| self.size())
    }

    /// Without an `offset`, this appends. Returns the file's position.
    pub(super) async fn write(&self, handle: FileHandle, offset: Option<u64>, data: Bytes) -> Result<u64> {
        self.write_pieces(handle, offset, vec![data], Duration::ZERO).await
    }

    /// One call that takes several requests, with a `rest` after each.
    pub(super) async fn write_pieces(
        &self,
        handle: FileHandle,
        offset: Option<u64>,
        pieces: Vec<Bytes>,
        rest: Duration,
    ) -> Result<u64> {
        let flags = OpenFlags(if offset.is_none() { libc::O_APPEND } else { 0 });
        let _locked = self.inode_lock.lock().await;
        let (mut to, thread) = (self.at(offset.unwrap_or_else(|| self.size())), PROGRAM.thread);
        for data in pieces {
            self.invalidate(to.offset..to.offset + data.len() as u64).await;
            self.wake().await;
            self.mount().note_lock_holder(to.node);
            let piece = Piece { to, data, handle, thread, flags, drop_set_id: false };
            self.trace(format_args!("writes at {}", to.offset));
            to.offset += u64::from(self.mount().write(piece, PROGRAM).await?);
            self.trace(format_args!("has written up to {}", to.offset));
            if !rest.is_zero() {
                self.client.sleep(rest).await;
            }
        }
        self.wake_as(thread).await;
        self.grow(to.node, to.offset);
        Ok(to.offset)
    }

    /// An asynchronous call, which lets go of the lock once its requests are sent. Gives the wait for their answers.
    pub(super) async fn submit(
        &self,
        handle: FileHandle,
        mut offset: u64,
        pieces: Vec<Bytes>,
    ) -> BoxFuture<'static, Result<()>> {
        let (_locked, mut answers) = (self.inode_lock.lock().await, Vec::new());
        for data in pieces {
            self.wake().await;
            let (to, thread) = (self.at(offset), PROGRAM.thread);
            offset += data.len() as u64;
            let piece = Piece { to, data, handle, thread, flags: OpenFlags(0), drop_set_id: false };
            let (task, answer) = self.mount().write(piece, PROGRAM).remote_handle();
            self.client.spawn(task);
            answers.push(answer);
        }
        futures::future::try_join_all(answers).map(|lengths| lengths.map(drop)).boxed()
    }

    /// A plain read of the whole file.
    pub(super) async fn read(&self, handle: FileHandle) -> Result<Bytes> {
        self.wake().await;
        self.mount().read(self.at(0), 1 << 20, (handle, PROGRAM.thread)).await
    }

    pub(super) async fn set_attrs(&self, changes: SetAttrs) -> Result<()> {
        self.setattr(PROGRAM, changes).await
    }

    /// Loads a byte through a shared mapping, and stores what `change` makes of it in the same instant.
    pub(super) async fn touch(&self, offset: u64, change: impl FnOnce(u8) -> u8) -> Result<u8> {
        let (index, within) = (offset / page_bytes(), (offset % page_bytes()) as usize);
        let mut slot = self.pages[index as usize].lock().await;
        if slot.is_none() {
            let (from, version) = (self.at(index * page_bytes()), self.version());
            self.trace(format_args!("reads page {index}"));
            let mut bytes = self.mount().page_in(from, page_bytes() as u32, MAPPER).await?.to_vec();
            self.trace(format_args!("gets {} bytes for page {index}", bytes.len()));
            self.wake().await;
            let copy = &mut *self.copy.lock();
            let end = from.offset + bytes.len() as u64;
            if (bytes.len() as u64) < page_bytes()
                && end < copy.size
                && copy.version == version
                && !copy.is_unstable
            {
                (copy.size, copy.version) = (end, version + 1);
            }
            bytes.resize(page_bytes() as usize, 0);
            *slot = Some(Page { bytes, is_dirty: false });
        }
        let page = slot.as_mut().expect("the page has been read");
        let old = page.bytes[within];
        page.bytes[within] = change(old);
        page.is_dirty |= page.bytes[within] != old;
        Ok(old)
    }

    /// A load that reads its page three times before it gives up (`filemap_fault`).
    pub(super) async fn fault(&self, offset: u64) -> Result<u8> {
        self.fault_with(3, offset).await
    }

    pub(super) async fn fault_with(&self, tries: u32, offset: u64) -> Result<u8> {
        for _ in 1..tries {
            if let Ok(byte) = self.touch(offset, |byte| byte).await {
                return Ok(byte);
            }
        }
        self.touch(offset, |byte| byte).await
    }

    /// Writes the stores back and keeps their pages, which it zeroes beyond the size (`iomap_writeback_handle_eof`).
    pub(super) async fn msync(&self) -> Result<()> {
        for (start, slot) in self.pages_of(0..self.size()) {
            let mut slot = slot.lock().await;
            if let Some(Page { bytes, is_dirty: is_dirty @ true }) = slot.as_mut() {
                let _unfrozen = self.writing_back.read().await;
                let length = bytes.len().min(self.size().saturating_sub(start) as usize);
                bytes[length..].fill(0);
                *is_dirty = false;
                self.mount().write_back(self.at(start), Bytes::copy_from_slice(&bytes[..length])).await?;
            }
        }
        Ok(())
    }

    /// Punches a hole inside the first page (`fuse_file_fallocate`).
    pub(super) async fn punch(&self, Range { start, end }: Range<u64>) -> Result<()> {
        let (_locked, from) = (self.inode_lock.lock().await, self.at(start));
        self.msync().await?;
        self.mount().note_lock_holder(from.node);
        let mode = fuser::FallocateFlags::FALLOC_FL_PUNCH_HOLE | fuser::FallocateFlags::FALLOC_FL_KEEP_SIZE;
        self.mount().allocate(from, end - start, mode, PROGRAM).await?;
        self.wake_as(PROGRAM.thread).await;
        if let Some(page) = self.pages[0].lock().await.as_mut() {
            page.bytes[start as usize..end as usize].fill(0);
        }
        Ok(())
    }

    /// The request with which a `copy_file_range` within the file begins.
    pub(super) async fn ask_for_copy(&self, handle: FileHandle, from: Range<u64>, to: u64) -> Result<u32> {
        let _locked = self.inode_lock.lock().await;
        self.mount().copy(self.at(from.start), self.at(to), handle, from.end - from.start, PROGRAM).await
    }

    /// Each `mmap` empties the cache, and sends no request.
    pub(super) async fn map(&self) {
        self.invalidate(0..u64::MAX).await;
    }

    /// A test that fails shows these lines.
    fn trace(&self, event: std::fmt::Arguments) {
        let line =
            format!("{:?} kernel {} has size {}: {event}\n", self.client.now(), self.index, self.size());
        super::TRACE.with_borrow_mut(|trace| trace.push_str(&line));
    }

    /// Most threads get a processor at once.
    pub(super) async fn wake(&self) {
        let most = if self.below(8) == 0 { 5000 } else { 50 };
        self.client.sleep(Duration::from_micros(1 + self.below(most))).await;
    }

    async fn notify(&self) {
        let now = self.client.now();
        let done_at = {
            let done_at = &mut self.copy.lock().notified_at;
            *done_at = now.max(*done_at) + NOTIFICATION_TAKES;
            *done_at
        };
        if done_at - now > NOTIFICATION_TAKES {
            self.client.sleep(done_at - now).await;
        }
    }

    async fn wake_as(&self, thread: u32) {
        self.copy.lock().runnable.push(thread);
        self.wake().await;
        self.copy.lock().runnable.extract_if(.., |other| *other == thread).next();
    }

    async fn getattr(&self, caller: Requester, is_for_seek: bool) -> Result<FileAttr> {
        let (Position { inode, node, .. }, version) = (self.at(0), self.version());
        self.mount().tree.note_getattr(caller.thread, node);
        self.trace(format_args!("asks for attributes, to seek: {is_for_seek}"));
        let attr = self.mount().stat(inode, node, caller, is_for_seek).await?;
        self.trace(format_args!("is told {}", attr.size));
        self.take_reply(attr, version).await;
        Ok(attr)
    }

    /// `fuse_change_attributes`.
    async fn take_reply(&self, attr: FileAttr, version: u64) {
        self.wake().await;
        if self.version() == version && !self.copy.lock().is_unstable && self.take(attr) != attr.size {
            let most = self.copy.lock().cuts_begin_within;
            if !most.is_zero() {
                self.client.sleep(Duration::from_micros(self.below(most.as_micros() as u64))).await;
            }
            self.cut(attr.size).await;
        }
    }

    /// `fuse_do_setattr`.
    async fn setattr(&self, caller: Requester, changes: SetAttrs) -> Result<()> {
        let (_locked, Position { inode, node, .. }) = (self.inode_lock.lock().await, self.at(0));
        let frozen = if changes.size.is_some() { Some(self.writing_back.write().await) } else { None };
        self.copy.lock().is_unstable = frozen.is_some();
        self.trace(format_args!("sets attributes, with size {:?}", changes.size));
        let reply = self.mount().set_attrs(inode, node, changes, None, caller).await;
        self.wake_as(caller.thread).await;
        let sizes = reply.map(|attr| (self.take(attr), attr.size));
        drop(frozen);
        if let Ok((old, new)) = sizes
            && old != new
        {
            self.cut(old.min(new)).await;
            self.invalidate(0..u64::MAX).await;
        }
        self.copy.lock().is_unstable = false;
        sizes.map(drop)
    }

    fn grow(&self, node: INodeNo, size: u64) {
        if self.has(node) {
            let copy = &mut *self.copy.lock();
            (copy.size, copy.version) = (copy.size.max(size), copy.version + 1);
        }
    }

    /// Returns the old size.
    fn take(&self, attr: FileAttr) -> u64 {
        let copy = &mut *self.copy.lock();
        copy.attr = copy.attr.map(|old| FileAttr { ino: old.ino, ..attr });
        copy.version += 1;
        std::mem::replace(&mut copy.size, attr.size)
    }

    /// `truncate_pagecache`, which discards stores.
    async fn cut(&self, size: u64) {
        self.trace(format_args!("cuts its pages at {size}"));
        for (start, slot) in self.pages_of(size..u64::MAX) {
            let mut slot = slot.lock().await;
            match slot.as_mut() {
                Some(page) if start < size => page.bytes[(size - start) as usize..].fill(0),
                _ => *slot = None,
            }
        }
    }

    /// `invalidate_inode_pages2_range`, which writes stores back as far as the size goes.
    async fn invalidate(&self, bytes: Range<u64>) {
        for (start, slot) in self.pages_of(bytes) {
            let mut slot = slot.lock().await;
            if let Some(Page { mut bytes, is_dirty: true }) = slot.take() {
                let _unfrozen = self.writing_back.read().await;
                bytes.truncate(self.size().saturating_sub(start) as usize);
                assert!(
                    bytes.is_empty() || self.mount().write_back(self.at(start), bytes.into()).await.is_ok()
                );
            }
        }
    }

    fn pages_of(&self, bytes: Range<u64>) -> Vec<(u64, &tokio::sync::Mutex<Option<Page>>)> {
        let all = (0..).step_by(page_bytes() as usize).zip(&self.pages);
        all.filter(|(start, _)| bytes.start < start + page_bytes() && *start < bytes.end).collect()
    }

    fn mount(&self) -> Arc<Mount> {
        self.mount.get().and_then(Weak::upgrade).expect("the volume is mounted")
    }

    fn attr(&self) -> FileAttr {
        self.copy.lock().attr.expect("the file has been looked up")
    }

    fn at(&self, offset: u64) -> Position {
        let node = self.attr().ino;
        Position { inode: InodeId(node.0), node, offset }
    }

    fn has(&self, node: INodeNo) -> bool {
        self.copy.lock().attr.is_some_and(|attr| attr.ino == node)
    }

    fn version(&self) -> u64 {
        self.copy.lock().version
    }

    /// The calls that the real refresher makes.
    async fn meet(&self, goal: Goal) -> Result<()> {
        match goal {
            Goal::Permissions if self.getattr(REFRESHER, false).await?.perm == self.mode() => {}
            Goal::Permissions | Goal::Links => self.setattr(REFRESHER, SetAttrs::default()).await?,
            Goal::Reply => _ = self.getattr(REFRESHER, false).await?,
            Goal::Probe if self.copy.lock().is_unstable => return Err(fuser::Errno::EAGAIN.into()),
            Goal::WriteBack => self.msync().await?,
            Goal::Size => while self.getattr(REFRESHER, false).await?.size != self.size() {},
            Goal::Hold { .. } => _ = self.setattr(HOLDER, SetAttrs::default()).await,
            _ => {}
        }
        Ok(())
    }
}

impl Kernel for SimKernel {
    fn device(&self) -> Device {
        (0, 0)
    }

    fn raise(&self, node: INodeNo, size: u64, raiser: Arc<AtomicU32>) -> BoxFuture<'_, ()> {
        async move {
            raiser.store(RAISER, Ordering::Relaxed);
            self.notify().await;
            self.wake_as(RAISER).await;
            self.trace(format_args!("is raised to {size}"));
            self.grow(node, size);
            for (_, page) in self.pages_of(size - 1..size) {
                drop(page.lock().await);
            }
            self.wake().await;
        }
        .boxed()
    }

    fn void_replies(&self, node: INodeNo) {
        self.grow(node, 0);
    }

    /// A drop goes on to its end, even if the mount stops waiting for it.
    fn drop_pages(&self, node: INodeNo, runs: Vec<Range<u64>>) -> BoxFuture<'_, ()> {
        let (this, (end, ended)) = (self.this.upgrade().expect("it is borrowed"), oneshot::channel());
        self.client.spawn(async move {
            this.notify().await;
            this.wake().await;
            for bytes in runs.into_iter().filter(|_| this.has(node)) {
                this.trace(format_args!("drops {bytes:?}"));
                this.void_replies(node);
                this.invalidate(bytes).await;
            }
            this.wake().await;
            _ = end.send(());
        });
        ended.map(drop).boxed()
    }

    fn barrier(&self, _: INodeNo) -> BoxFuture<'_, ()> {
        async {
            self.wake().await;
            drop(self.inode_lock.lock().await);
            self.wake().await;
        }
        .boxed()
    }

    fn refresh(
        &self,
        inode: InodeId,
        node: INodeNo,
        _: u32,
        goal: Goal,
    ) -> BoxFuture<'_, Option<KernelCopy>> {
        async move {
            self.wake().await;
            let starved = self.copy.lock().starved_until - self.client.now();
            if !starved.is_zero() {
                self.client.sleep(starved).await;
            }
            if !self.has(node) {
                return None;
            }
            self.meet(goal).await.ok()?;
            let FileAttr { perm: mode, uid, gid, .. } = self.attr();
            let copy = KernelCopy { permissions: Permissions { inode, mode, uid, gid }, size: self.size() };
            let late = self.copy.lock().refresh_returns_after;
            if !late.is_zero() {
                self.client.sleep(late).await;
            }
            self.wake().await;
            Some(copy)
        }
        .boxed()
    }

    fn keep_spare(&self, _: INodeNo, _: u32) -> BoxFuture<'_, bool> {
        async { true }.boxed()
    }

    fn is_blind(&self) -> bool {
        false
    }

    fn release_spare(&self, _: INodeNo) {}

    fn prune(&self, _: Vec<INodeNo>) -> BoxFuture<'_, ()> {
        unreachable!("this kernel has only one directory")
    }

    fn drain(&self) -> BoxFuture<'_, ()> {
        self.wake().boxed()
    }

    fn goal_of(&self, thread: u32) -> Option<Goal> {
        (thread == HOLDER.thread)
            .then_some(Goal::Hold { is_for_gap: false })
            .or((thread == REFRESHER.thread).then_some(Goal::Size))
    }

    fn has_turnstile(&self) -> bool {
        true
    }

    fn shut_turnstile_at(&self, time: sixfold_protocol::Instant) {
        self.copy.lock().turnstile_shuts_at = time;
    }

    /// A simulated mount never stops running.
    fn keep_exclusive_pages_until(&self, _: sixfold_protocol::Instant) {}

    fn keep_shared_pages_until(&self, _: sixfold_protocol::Instant) {}

    fn is_keeper(&self, _: u32) -> bool {
        false
    }

    fn thread_stat(&self, thread: u32) -> BoxFuture<'_, Option<Vec<u8>>> {
        if self.copy.lock().hides_threads {
            return self.wake().map(|()| None).boxed();
        }
        let state = if self.copy.lock().runnable.contains(&thread) { 'R' } else { 'D' };
        self.wake().map(move |()| Some(format!("{thread} () {state}{}", " 0".repeat(12)).into())).boxed()
    }

    fn read_proc(&self, _: Lane, _: Box<dyn FnOnce() + Send>) -> BoxFuture<'_, ()> {
        self.wake().boxed()
    }
}
