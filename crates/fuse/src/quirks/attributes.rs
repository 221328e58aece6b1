//! Every reply with attributes in it passes through here on its way to the kernel.
//!
//! The kernel silently discards the attributes in a reply if a write to the file, or another reply, has finished
//! since the request was sent (`fuse_change_attributes`). The program's call then goes on with the old copy. So
//! before it replies, the mount makes sure that the kernel's copy of the size (`sizes`), the permissions
//! (`permissions`) and the link count (`link_count`) will not mislead that call.

mod by_number;
mod changes;
mod entered;
mod intentions;
mod links;
mod long_writes;
mod mapped_reads;
mod moves;
mod siblings;

use std::os::fd::OwnedFd;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use fuser::{Errno, FileAttr, FileHandle, INodeNo};
use futures::future::{Either, select};
use parking_lot::Mutex;
use sixfold_cluster::Connection;
use sixfold_fs::identity::Permissions;
use sixfold_fs::inode::Attrs;
use sixfold_fs::ops::{StatToRead, StatWatched};
use sixfold_fs::{Client, Error, Found};
use sixfold_protocol::InodeId;
use sixfold_protocol::hash::HashMap;
use sixfold_protocol::timing::{
    FOLLOW_MAX, FOLLOW_OPEN_MAX, PERMISSION_REFRESH_MAX, SIZE_REFRESH_MAX, THREAD_POLL, THREAD_WAIT_MAX,
};

pub(crate) use self::by_number::BY_NUMBER;
use self::changes::OpenNodes;
pub(crate) use self::changes::{Following, uses_size};
use self::entered::Entered;
pub(crate) use self::intentions::{Landing, Truncation};
use self::long_writes::LongWrites;
pub(crate) use self::mapped_reads::MappedRead;
use super::notifications::Notifications;
use super::permissions::{KernelPermissions, ReplyKind};
use super::refresher::{Goal, Miss, OPENS_HANDLES, Refresher, Route};
use super::sizes::Sizes;
use super::syscall::{POLLS_MAX, Syscall};
use super::waking::Watchers;
use super::{KernelTree, Pages};
use crate::attrs::file_attr;
use crate::caller::Caller;
use crate::failure::{Failure, Result};
use crate::handles::Handles;
use crate::mount_point::MountPoint;
use crate::ops::{Place, Position};

const WAIT_STEPS: u32 = 8;
/// How often a read for the page cache tries to lower the kernel's size, with a longer pause each time.
const LOWERING_TRIES_MAX: u32 = 32;
/// How many of those tries are used up by a look at the size that takes too long.
const TRIES_PER_TIMEOUT: usize = 4;

/// A model of the kernel's copy of each node's attributes, and the means to correct that copy.
pub(crate) struct KernelAttrs {
    client: Client,
    tree: Arc<KernelTree>,
    handles: Arc<Handles>,
    pages: Arc<Pages>,
    sizes: Sizes,
    open_nodes: OpenNodes,
    permissions: KernelPermissions,
    refresher: OnceLock<Refresher>,
    watchers: OnceLock<Arc<Watchers>>,
    /// A caller can keep these waiting for good, so they are not the ones that watch setters.
    memory_readers: OnceLock<Watchers>,
    /// For the callers of reads for the page cache, which the others may be waiting for.
    reader_watchers: OnceLock<Watchers>,
    /// By thread, the file that its `CREATE` has made, until the `GETATTR` that follows in the same `open`.
    created: Mutex<HashMap<u32, FileAttr>>,
    long_writes: LongWrites,
    entered: Entered,
    /// For each change that a file's other nodes are heeding, the node through which it came.
    telling: Mutex<Vec<(InodeId, INodeNo)>>,
    moves_being_announced: AtomicUsize,
    /// Another file system may be stacked on the mount. It can ask for a directory's attributes in the middle of any call.
    may_be_a_layer: AtomicBool,
}

impl KernelAttrs {
    pub(crate) fn new(client: Client, tree: Arc<KernelTree>, handles: Arc<Handles>) -> Self {
        let pages = Arc::new(Pages::new(client.clone()));
        let (sizes, permissions) = (Sizes::new(client.clone(), pages.clone()), KernelPermissions::default());
        Self {
            client,
            tree,
            handles,
            pages,
            sizes,
            open_nodes: OpenNodes::default(),
            permissions,
            refresher: OnceLock::new(),
            watchers: OnceLock::new(),
            memory_readers: OnceLock::new(),
            reader_watchers: OnceLock::new(),
            created: Mutex::default(),
            long_writes: LongWrites::default(),
            entered: Entered::default(),
            telling: Mutex::default(),
            moves_being_announced: AtomicUsize::new(0),
            may_be_a_layer: AtomicBool::new(false),
        }
    }

    /// Supplies what exists only once the volume is mounted. This must come before the first request is read.
    pub(crate) fn attach(
        self: &Arc<Self>,
        mount_point: &MountPoint,
        device: OwnedFd,
        connection: Connection,
    ) {
        self.tree.attach(mount_point.device, connection.clone());
        let this = Arc::downgrade(self);
        let note_finished =
            move |node, thread| _ = this.upgrade().map(|it| it.sizes.note_finished(node, thread));
        _ = self.refresher.set(Refresher::new(mount_point, connection.clone(), note_finished));
        _ = self.memory_readers.set(Watchers::new(connection.clone()));
        _ = self.reader_watchers.set(Watchers::new(connection.clone()));
        let watchers = Arc::new(Watchers::new(connection.clone()));
        let notifications = Arc::new(Notifications::new(device, connection));
        _ = self.watchers.set(watchers.clone());
        self.pages.attach(notifications.clone(), watchers.clone());
        self.sizes.attach(notifications, watchers);
    }

    pub(crate) fn pages(&self) -> &Arc<Pages> {
        &self.pages
    }

    pub(crate) fn forget(&self, node: INodeNo, lookups: u64) {
        self.permissions.forget(self.tree.inode(node), node, lookups);
        let mut _watch_until_unlocked = None;
        self.tree.forget(node, lookups, || {
            _watch_until_unlocked = self.entered.take(node);
            self.sizes.forget(node);
            self.pages.forget(node);
        });
    }

    /// Whether the kernel has made its checks of this inode against these permissions.
    pub(crate) fn has_checked_against(&self, permissions: Permissions) -> bool {
        self.permissions.are_surely(permissions)
    }

    /// Whether the reply to a `LOOKUP` needs only current permissions, which are leased even while an inode keeps changing.
    /// The kernel asks again before it shows attributes to a program, or opens a file.
    pub(crate) fn permissions_suffice(&self, inode: InodeId, thread: u32) -> bool {
        let ignores_links = || Syscall::at_once(thread).is_some_and(|call| !call.uses_link_count());
        inode.is_directory() || self.client.is_changing(inode) && ignores_links()
    }

    /// The reply to a `LOOKUP` that arrived at `began`. If the size may be old, the kernel keeps the size that it has.
    /// `known` is the directory that the kernel had under the name.
    pub(crate) async fn lookup(
        &self,
        node: INodeNo,
        found: Found,
        known: Option<INodeNo>,
        began: Instant,
        thread: u32,
    ) -> FileAttr {
        let Found { inode, mut attrs, has_only_permissions } = found;
        attrs.size = self.sizes.latest(node).filter(|_| has_only_permissions).unwrap_or(attrs.size);
        if has_only_permissions && self.pages.may_have_stores(node) {
            // A write may have overtaken the reply that told that size, and the kernel would cut a mapped page down to it.
            attrs = self.client.stat(inode).await.unwrap_or(attrs);
        }
        let attr = self.node_attr(node, inode, attrs, began).await;
        self.wait_for_remover(node, attr.nlink).await;
        if inode.is_directory() && known != Some(node) && !*OPENS_HANDLES {
            // A refresh by the directory's path would wait for this very lookup. It is left to the next `GETATTR`.
            self.permissions.note(inode, node, &attr, ReplyKind::Entry);
        } else {
            self.ensure_permissions(node, inode, &attr, ReplyKind::Entry, thread).await;
        }
        attr
    }

    /// Holds a thread back, if it has asked the kernel to move a directory's node and has not been seen to reach that
    /// node, until the refresher has made the move. The thread's repeat of its call then needs no alias.
    ///
    /// `looking_up` is the name that the thread is asking for. The refresher would wait for that name in the kernel.
    pub(crate) async fn ensure_move(&self, thread: u32, looking_up: Option<&Place>) {
        if self.is_refresher(thread) {
            return self.tree.allow_moves(thread);
        }
        self.follow_if_due(thread).await;
        if let Some((place, is_open)) = self.tree.take_doubtful_move(thread, looking_up) {
            let limit = if is_open { FOLLOW_OPEN_MAX } else { FOLLOW_MAX };
            self.refresh_within(limit, place.dir, place.node, Goal::Child(place.name)).await;
        }
    }

    /// The reply to a request that has made a name. The kernel checks no permission by this reply.
    pub(crate) async fn entry(
        &self,
        node: INodeNo,
        inode: InodeId,
        attrs: Attrs,
        began: Instant,
    ) -> FileAttr {
        let attr = self.node_attr(node, inode, attrs, began).await;
        self.permissions.note(inode, node, &attr, ReplyKind::Entry);
        attr
    }

    /// The reply to a `LINK`, which the kernel never discards.
    pub(crate) async fn link(&self, node: INodeNo, inode: InodeId, attrs: Attrs, began: Instant) -> FileAttr {
        let attr = self.entry(node, inode, attrs, began).await;
        self.note_exact(node, attr.nlink, attr.size);
        attr
    }

    /// Must come before the reply to a `STATFS`, which overlayfs sends to each of its layers when it is mounted (`ovl_check_namelen`).
    pub(crate) async fn note_statfs(&self, thread: u32) {
        if Syscall::of(thread, &self.client).await.is_none_or(|call| call.mounts()) {
            self.may_be_a_layer.store(true, Ordering::Relaxed);
        }
    }

    /// Notes a file that a thread's `CREATE` has made.
    pub(crate) fn note_created(&self, attr: FileAttr, thread: u32) {
        self.created.lock().insert(thread, attr);
    }

    /// The reply to a `GETATTR`.
    ///
    /// An `open` checks the permissions of a file that it has just created. If this mount was paused in between, and
    /// another machine has deleted the file, `ESTALE` would make the kernel create the file a second time.
    pub(crate) async fn stat(
        self: Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        caller: Caller,
        is_for_open_file: bool,
    ) -> Result<FileAttr> {
        let thread = caller.thread;
        self.ensure_move(thread, None).await;
        self.watch_if_entered(inode, node, caller).await;
        let created = self.created.lock().remove(&thread).filter(|attr| attr.ino == node);
        let read = async {
            self.size_created(inode, node, thread).await?;
            self.clone().read_attrs(inode, node, thread, is_for_open_file).await
        };
        match (read.await, created) {
            (Err(Failure::Volume(Error::Gone(_))), Some(attr)) => {
                Ok(FileAttr { ino: INodeNo(inode.0), nlink: 0, ..attr })
            }
            (result, _) => result,
        }
    }

    /// An `lseek` sends a `GETATTR` too, names its open file, and then uses the kernel's size.
    async fn read_attrs(
        self: Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        thread: u32,
        is_for_open_file: bool,
    ) -> Result<FileAttr> {
        let is_permission_check = || Syscall::at_once(thread).is_some_and(|call| call.shows_no_attrs());
        // A read of the attributes that begins after this line, and finds a smaller size, shows a truncation.
        let (began, size_max) = (Instant::now(), self.sizes.max(node));
        if is_for_open_file {
            self.sizes.note_next_request(node);
        }
        // Of an inode that others keep changing, the mount asks only for what the call uses.
        let call =
            (self.client.is_changing(inode) && !is_for_open_file).then(|| Syscall::at_once(thread)).flatten();
        let open_mode = call.as_ref().filter(|_| !inode.is_directory()).and_then(Syscall::open_mode);
        let mut guard = self.sizes.lock_shared(node).await;
        let needs_only_permissions = inode.is_directory()
            && !self.may_be_a_layer.load(Ordering::Relaxed)
            && call.is_some_and(|call| call.shows_no_attrs());
        let mut attrs = if needs_only_permissions {
            self.client.permissions(inode).await?
        } else if open_mode == Some(libc::O_RDONLY) {
            self.client.apply(inode, StatToRead).await?
        } else {
            self.client.stat(inode).await?
        };
        if self.sizes.would_lower(node, attrs.size, began) {
            drop(guard);
            guard = self.sizes.lock_exclusive(node).await;
            attrs = self.client.stat(inode).await?;
            self.sizes.wait_for_writer(node, attrs.size).await;
        }
        if inode.is_directory() && attrs.links > 0 {
            self.ensure_parent(node, (!needs_only_permissions).then_some(attrs.parent), thread).await;
        }
        self.wait_for_remover(node, attrs.links).await;
        let attr = self.note_reply(node, inode, &attrs, began);
        self.sizes.note_reader(node, thread);
        let must_lower = is_for_open_file && size_max > attrs.size;
        // A raise makes the kernel discard the reply, and a permission check would then use an older one.
        let is_worth_a_raise = || self.pages.need_raises(node) || !must_lower && !is_permission_check();
        let lowers_for_a_read = || self.is_refresher(thread) && self.sizes.is_lowering_awaited(node);
        if self.sizes.may_be_below(node, attrs.size) && is_worth_a_raise() && !lowers_for_a_read() {
            self.sizes.raise(node, attrs.size).await;
        }
        drop(guard);
        if must_lower {
            self.refresh(inode, node, Goal::SizeWhileLocked).await;
            // This second refresh runs once the `lseek` is over, and spares the next `lseek` the same work.
            self.refresh_later(inode, node, Goal::Size);
        }
        self.ensure_permissions(node, inode, &attr, ReplyKind::Getattr, thread).await;
        Ok(attr)
    }

    /// Runs the `change` that a `SETATTR` asks for, and makes the reply. The change also says whether it has set the size.
    pub(crate) async fn set_attrs(
        &self,
        inode: InodeId,
        node: INodeNo,
        thread: u32,
        change: impl Future<Output = Result<(Attrs, bool)>>,
    ) -> Result<FileAttr> {
        let _under_way = self.sizes.begin_setattr(node);
        let shared_before = self.sizes.times_shared(node);
        // The refresher's `chown` changes nothing: it only wants a reply that the kernel cannot discard.
        let (mut attrs, has_set_size) =
            if self.is_refresher(thread) { (self.client.stat(inode).await?, false) } else { change.await? };
        let _guard = self.sizes.lock_exclusive(node).await;
        // A `stat` that has overtaken this reply may yet be shown this reply's size, which must then be as new.
        let is_overtaken = self.sizes.times_shared(node) != shared_before;
        // A `stat` that began earlier may have found more too, and only a real truncation may cut a mapped page.
        let would_cut =
            !has_set_size && self.pages.may_have_stores(node) && attrs.size < self.sizes.max(node);
        if is_overtaken || would_cut {
            attrs = self.client.stat(inode).await.unwrap_or(attrs);
        }
        // During a truncation the kernel sends no write-back, for which the drop of a page with stores would wait.
        if !self.pages.may_have_stores(node) {
            // A larger size in the reply would have the kernel zero, in a cached page, what another machine has appended.
            if self.pages.are_used(node) && self.sizes.likely(node).is_some_and(|size| size < attrs.size) {
                self.raise_size(node, attrs.size).await;
            }
            self.pages.drop_tail(node, attrs.size).await;
        } else if !has_set_size {
            // No program sees this size. A larger one would have the kernel zero a mapped page, at a moment of its own.
            attrs.size = attrs.size.min(self.sizes.max(node));
        }
        self.sizes.note_setter(node, thread, attrs.size);
        self.note_exact(node, attrs.links, attrs.size);
        let attr = self.note_reply(node, inode, &attrs, Instant::now());
        self.permissions.note(inode, node, &attr, ReplyKind::Setattr);
        Ok(attr)
    }

    /// Makes the kernel's size and pages current, so that a thread which has taken a file lock sees all that the earlier
    /// holders wrote.
    pub(crate) async fn catch_up(&self, inode: InodeId, node: INodeNo) -> sixfold_fs::Result<()> {
        self.pages.drop_all(node).await;
        self.give_size(inode, node, None).await
    }

    /// The same for a file that the lock may guard.
    ///
    /// One that cannot be read keeps its pages, because the programs that are using them would get `SIGBUS`.
    pub(crate) async fn catch_up_if_changed(&self, inode: InodeId, node: INodeNo) -> sixfold_fs::Result<()> {
        match self.client.stat(inode).await {
            Ok(attrs) if self.pages.follow(node, attrs.ctime).await => {
                self.give_size(inode, node, None).await
            }
            Ok(_) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Must come between [`Pages::note_open`] and the reply to that `open`.
    pub(crate) async fn wait_for_copier(&self, inode: InodeId, node: INodeNo) {
        self.pages.wait_for_copier(node, || self.refresh(inode, node, Goal::Size)).await;
    }

    /// Gives the kernel the size of a file that is being opened or locked.
    ///
    /// `sendfile`, mappings, `copy_file_range` and asynchronous reads all end at the kernel's size, and ask nothing
    /// first. The kernel may have discarded the size in the `GETATTR` with which it has just checked an `open`.
    /// `opener` is a thread whose `GETATTR` is recent enough all the same.
    async fn give_size(&self, inode: InodeId, node: INodeNo, opener: Option<u32>) -> sixfold_fs::Result<()> {
        let guard = self.sizes.lock_shared(node).await;
        let size = match opener.and_then(|thread| self.sizes.take_if_read_by(node, thread)) {
            Some(size) => size,
            None => self.client.apply(inode, StatWatched).await?.size,
        };
        let is_too_large = self.raise_size(node, size).await;
        drop(guard);
        if is_too_large {
            self.refresh(inode, node, Goal::Size).await;
        }
        Ok(())
    }

    /// Gives the kernel at least a size that was read under the shared lock, and returns whether it may have more.
    async fn raise_size(&self, node: INodeNo, size: u64) -> bool {
        // The read may have waited for an append that has left the kernel's size too large.
        let is_too_large = self.sizes.max(node) > size;
        if self.sizes.may_be_below(node, size) {
            self.sizes.note_growth(node, size);
            self.sizes.raise(node, size).await;
        }
        is_too_large
    }

    /// Answers a read for the page cache with what `read` gives.
    ///
    /// If the read stops short, the kernel fills the pages up with zeroes, and `sendfile` sends those as far as the kernel's
    /// size goes. The kernel lowers its size to match (`fuse_short_read`), but not if anything has touched its attributes
    /// meanwhile. So such a read is answered only once the kernel's size is no larger than what the read has found.
    ///
    /// That cannot be if a truncation here is waiting for these very pages. A `sendfile` must then try again. A mapping would get
    /// `SIGBUS` from an error, so it gets its pages, and the truncation drops them.
    pub(crate) async fn read_pages<F: Future<Output = Result<Bytes>>>(
        self: &Arc<Self>,
        from: Position,
        length: u32,
        (handle, thread): (FileHandle, u32),
        read: impl Fn() -> F,
    ) -> Result<Bytes> {
        let Position { inode, node, offset } = from;
        let page_read = self.pages.begin_read(inode, node, offset..offset + u64::from(length), thread);
        // A call that raises the size from here on finds these pages locked, and deals with them after the reply.
        let size_at_start = self.sizes.likely(node);
        let is_for_splice = self.is_for_splice(handle, thread).await;
        self.follow_page_read(from).await?;
        let (mut tries, mut lowering) = (0..LOWERING_TRIES_MAX, None);
        loop {
            let data = read().await?;
            let zeroed_from =
                self.sizes.zeroed_from(from, &data, thread, || self.is_locked(inode, node)).await;
            let end = (data.len() < length as usize).then_some(offset + data.len() as u64);
            if let Some(end) = end {
                self.sizes.note_end(node, end);
                self.sizes.wait_for_truncation(node).await;
                let is_above = self.may_have_size_above(inode, node, end).await;
                if is_above.is_none() {
                    tries.nth(TRIES_PER_TIMEOUT);
                }
                if is_above.unwrap_or(is_for_splice) {
                    if !self.sizes.is_setter_held_up(node).await && tries.next().is_some() {
                        lowering.get_or_insert_with(|| self.sizes.await_lowering(node));
                        // This refresh ends only after our reply, because the kernel goes on to drop the pages that are being read.
                        self.refresh_later(inode, node, Goal::SizeWhileLocked);
                        self.client.sleep(THREAD_POLL * tries.start).await;
                        continue;
                    }
                    if self.is_splicing(thread, POLLS_MAX).await {
                        return Err(Errno::EINTR.into());
                    }
                }
                if page_read.is_overtaken(end) {
                    continue;
                }
            }
            if is_for_splice {
                self.pages.drop_after_use(inode, &page_read);
            }
            let size = self.sizes.likely_after_read(node, end).into_iter().chain(size_at_start).min();
            self.pages.end_read(page_read, &data, size, zeroed_from);
            return Ok(data);
        }
    }

    /// Whether a read for the page cache comes through a handle that `sendfile` or `splice` uses. A wrong answer costs only
    /// time, or leaves the pages as stale as a mapping's.
    async fn is_for_splice(&self, handle: FileHandle, thread: u32) -> bool {
        // The thread waits for its first read, but may have gone on by the time that a read ahead arrives.
        let is_splice = match self.handles.splices(handle) {
            Some(true) => return true,
            Some(false) => self.is_splicing(thread, 1).await,
            None => self.is_splicing(thread, POLLS_MAX).await,
        };
        self.handles.note_page_read(handle, is_splice);
        is_splice
    }

    async fn is_splicing(&self, thread: u32, polls: usize) -> bool {
        let Some(watchers) = self.reader_watchers.get() else { return false };
        Syscall::of_reader(thread, polls, watchers, &self.client).await.is_some_and(|call| call.splices())
    }

    /// Whether a thread is seen to keep the kernel's lock on the inode.
    async fn is_locked(&self, inode: InodeId, node: INodeNo) -> bool {
        self.refresh_within(THREAD_WAIT_MAX, inode, node, Goal::Unlocked).await.is_none()
    }

    /// Whether the kernel's size is not seen to be `end` or less. Gives nothing if the look takes too long.
    async fn may_have_size_above(&self, inode: InodeId, node: INodeNo, end: u64) -> Option<bool> {
        if self.sizes.max(node) <= end {
            return Some(false);
        }
        Some(self.refresh_within(THREAD_WAIT_MAX, inode, node, Goal::SizeAtMost(end)).await?.is_none())
    }

    /// Notes that a program's write, copy or allocation has arrived. This must be called in the order of the kernel's requests.
    pub(crate) fn note_write_request(&self, node: INodeNo) {
        self.sizes.note_next_request(node);
    }

    /// The same for an `fsync`, or an allocation that keeps the size. Each can keep the inode's lock for long, and must not pass for a truncation.
    pub(crate) fn note_lock_holder(&self, node: INodeNo) {
        self.sizes.note_lock_holder(node);
    }

    /// Notes a finished direct write, copy or allocation, whose bytes stop at `end`.
    ///
    /// The kernel extends its size to `kernel_end`, which it reckons from the offset that it sent. If another machine has
    /// resized the file, that is a size which the file never had. `sendfile` would end there, and a caller of `stat` that
    /// wakes late may be shown it.
    pub(crate) async fn note_written(self: &Arc<Self>, to: Position, end: u64, kernel_end: u64, thread: u32) {
        let Position { inode, node, .. } = to;
        let shown = self.sizes.shown_above(node, kernel_end);
        let (_guard, end) = match self.sizes.may_be_cut_off(node, kernel_end) || shown.is_some() {
            true => (
                self.sizes.lock_shared(node).await,
                self.client.stat(inode).await.map_or(end, |attrs| attrs.size),
            ),
            false => (None, end),
        };
        self.sizes.note_written(node, end, kernel_end);
        if end < kernel_end {
            // No reply can prevent this. As after a truncation, reads of the end wait for the thread to set its size.
            let _under_way = self.sizes.begin_setattr(node);
            self.pages.drop_tail(node, u64::MAX).await;
            if let Some(shown) = shown {
                // The size will be false in any case, and this one hides nothing from a `stat`.
                self.sizes.note_excess(node, shown);
                self.sizes.raise(node, shown).await;
            }
            self.sizes.note_setter(node, thread, end);
            // The appender holds the inode's lock until it has the reply, so this correction follows the reply.
            self.refresh_later(inode, node, Goal::Size);
            self.sizes.note_rise(node, kernel_end);
        } else if end > kernel_end && (shown.is_some() || self.pages.may_be_read(node)) {
            self.sizes.note_growth(node, end);
            self.sizes.raise(node, end).await;
        } else {
            self.sizes.extend(node, kernel_end).await;
        }
        self.sizes.note_writer(node, thread, kernel_end);
    }

    async fn node_attr(&self, node: INodeNo, inode: InodeId, attrs: Attrs, began: Instant) -> FileAttr {
        let needs_raise = |size| self.pages.need_raises(node) && self.sizes.may_be_below(node, size);
        let _guard = if self.sizes.would_lower(node, attrs.size, began) {
            self.sizes.lock_exclusive(node).await
        } else if needs_raise(attrs.size) {
            self.sizes.lock_shared(node).await
        } else {
            return FileAttr { ino: node, ..self.note_reply(node, inode, &attrs, began) };
        };
        let attrs = self.client.stat(inode).await.unwrap_or(attrs);
        self.sizes.wait_for_writer(node, attrs.size).await;
        let attr = self.note_reply(node, inode, &attrs, began);
        if needs_raise(attr.size) {
            self.sizes.raise(node, attr.size).await;
        }
        FileAttr { ino: node, ..attr }
    }

    fn note_reply(&self, node: INodeNo, inode: InodeId, attrs: &Attrs, began: Instant) -> FileAttr {
        if !inode.is_directory() {
            self.sizes.note(node, attrs.size, began);
            self.tree.with_link_count(node, |count| count.note(attrs.links, began));
        }
        file_attr(inode, attrs)
    }

    fn note_exact(&self, node: INodeNo, links: u32, size: u64) {
        self.tree.with_link_count(node, |count| count.note_exact(links));
        self.sizes.note_exact(node, size);
    }

    /// Delays a reply with new permissions until the kernel has taken them.
    async fn ensure_permissions(
        &self,
        node: INodeNo,
        inode: InodeId,
        attr: &FileAttr,
        kind: ReplyKind,
        thread: u32,
    ) {
        if let Some(changes) = self.permissions.note(inode, node, attr, kind)
            && !self.is_refresher(thread)
            && let Some(taken) = self.refresh(inode, node, Goal::Permissions).await
        {
            self.permissions.confirm(node, changes, taken);
        }
    }

    /// A request from one of the refresher's threads must never wait for another refresh.
    fn is_refresher(&self, thread: u32) -> bool {
        self.refresher.get().is_some_and(|refresher| refresher.has_thread(thread))
    }

    fn refresh_later(self: &Arc<Self>, inode: InodeId, node: INodeNo, goal: Goal) {
        let this = self.clone();
        self.client.spawn(async move { _ = this.refresh(inode, node, goal).await });
    }

    /// Gives the permissions that the kernel has afterwards, unless the refresh fails or takes too long.
    async fn refresh(&self, inode: InodeId, node: INodeNo, goal: Goal) -> Option<Permissions> {
        let limit = if matches!(goal, Goal::Permissions | Goal::Links) {
            PERMISSION_REFRESH_MAX
        } else {
            SIZE_REFRESH_MAX
        };
        self.refresh_within(limit, inode, node, goal.clone()).await.unwrap_or_else(|| {
            tracing::warn!(%inode, ?goal, "waited {limit:?} for the kernel to take an inode's attributes");
            None
        })
    }

    /// Gives nothing if the time runs out.
    async fn refresh_within(
        &self,
        limit: Duration,
        inode: InodeId,
        node: INodeNo,
        goal: Goal,
    ) -> Option<Option<Permissions>> {
        let refresher = self.refresher.get()?;
        let refresh = async {
            let by = |route| refresher.refresh(inode, node, route, goal.clone());
            let mut taken = by(Route::Number).await;
            if taken == Err(Miss::Unreached)
                && inode.is_directory()
                && let Some(path) = self.in_time(self.path_of(inode)).await
            {
                taken = by(Route::Path(path)).await;
            }
            if taken == Err(Miss::Unreached) && self.handles.is_open(inode) {
                taken = by(Route::Descriptor).await;
            }
            taken.ok()
        };
        let wait = wait_in_steps(limit, |step| self.client.sleep(step));
        let Either::Left((taken, _)) = select(pin!(refresh), pin!(wait)).await else { return None };
        Some(taken)
    }
}

/// Waits for `limit` while the mount is running. A pause of the mount stops the refresher too, so a pause must use up
/// one step of the wait, and not all of it.
async fn wait_in_steps<F: Future>(limit: Duration, sleep: impl Fn(Duration) -> F) {
    for _ in 0..WAIT_STEPS {
        sleep(limit / WAIT_STEPS).await;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::poll_fn;
    use std::task::Poll;

    use futures::FutureExt;

    use super::*;

    const LIMIT: Duration = Duration::from_secs(1);

    /// For how long a mount runs until its wait is over, if it is paused for `pause` after its first millisecond.
    fn running_time(pause: Duration) -> Duration {
        let now = &Cell::new(Duration::ZERO);
        let sleep = |time| {
            let until = now.get() + time;
            poll_fn(move |_| if now.get() < until { Poll::Pending } else { Poll::Ready(()) })
        };
        let (mut wait, mut pause_to_come) = (pin!(wait_in_steps(LIMIT, sleep)), pause);
        while wait.as_mut().now_or_never().is_none() {
            now.set(now.get() + Duration::from_millis(1) + std::mem::take(&mut pause_to_come));
        }
        now.get() - pause
    }

    #[test]
    fn a_long_pause_of_the_mount_leaves_the_refresher_most_of_its_time() {
        assert_eq!(running_time(Duration::ZERO), LIMIT);
        assert!((LIMIT * 3 / 4..LIMIT).contains(&running_time(60 * LIMIT)));
    }
}
