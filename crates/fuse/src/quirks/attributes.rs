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
mod mapped_reads;
mod moves;
mod page_reads;
mod siblings;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use fuser::{FileAttr, INodeNo};
use sixfold_fs::inode::Attrs;
use sixfold_fs::ops::{StatSettled, StatToRead};
use sixfold_fs::{Error, Found};
use sixfold_protocol::InodeId;

pub(crate) use self::by_number::BY_NUMBER;
pub(crate) use self::changes::{Following, OpenNodes, uses_size};
pub(crate) use self::entered::Entered;
pub(crate) use self::intentions::{Landing, Truncation};
pub(crate) use self::mapped_reads::MappedRead;
use super::permissions::ReplyKind;
use super::syscall::Syscall;
use crate::attrs::file_attr;
use crate::caller::Requester;
use crate::failure::{Failure, Result};
use crate::kernel::{Goal, OPENS_HANDLES};
use crate::mount::Mount;
use crate::ops::Position;

impl Mount {
    /// Whether the reply to a `LOOKUP` needs only current permissions, which are leased even while an inode keeps changing.
    /// The kernel asks again before it shows attributes to a program, or opens a file.
    pub(crate) fn permissions_suffice(&self, inode: InodeId, thread: u32) -> bool {
        let ignores_links = || Syscall::at_once(thread).is_some_and(|call| !call.uses_link_count());
        inode.is_directory() || self.client.is_changing(inode) && ignores_links()
    }

    /// The reply to a `LOOKUP` that arrived at `began`. If the size may be old, the kernel keeps the size that it has.
    /// `known` is the directory that the kernel had under the name.
    pub(crate) async fn lookup_reply(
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
            self.nodes.note_permissions(node, &attr, ReplyKind::Entry);
        } else {
            self.ensure_permissions(node, inode, &attr, ReplyKind::Entry, thread).await;
        }
        attr
    }

    /// The reply to a request that has made a name. The kernel checks no permission by this reply.
    pub(crate) async fn entry_reply(
        &self,
        node: INodeNo,
        inode: InodeId,
        attrs: Attrs,
        began: Instant,
    ) -> FileAttr {
        let attr = self.node_attr(node, inode, attrs, began).await;
        self.nodes.note_permissions(node, &attr, ReplyKind::Entry);
        attr
    }

    /// The reply to a `LINK`, which the kernel never discards.
    pub(crate) async fn link_reply(
        &self,
        node: INodeNo,
        inode: InodeId,
        attrs: Attrs,
        began: Instant,
    ) -> FileAttr {
        let attr = self.entry_reply(node, inode, attrs, began).await;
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
        caller: Requester,
        is_for_open_file: bool,
    ) -> Result<FileAttr> {
        let thread = caller.thread;
        self.ensure_move(thread, node, None).await?;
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
        let lowers_for_a_read = || self.kernel.is_own_thread(thread) && self.sizes.is_lowering_awaited(node);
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
    pub(crate) async fn set_attrs_reply(
        &self,
        inode: InodeId,
        node: INodeNo,
        thread: u32,
        change: impl Future<Output = Result<(Attrs, bool)>>,
    ) -> Result<FileAttr> {
        let _under_way = self.sizes.begin_setattr(node);
        let shared_before = self.sizes.times_shared(node);
        // The refresher's `chown` changes nothing: it only wants a reply that the kernel cannot discard.
        let (mut attrs, has_set_size) = if self.kernel.is_own_thread(thread) {
            (self.client.stat(inode).await?, false)
        } else {
            change.await?
        };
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
        self.nodes.note_permissions(node, &attr, ReplyKind::Setattr);
        Ok(attr)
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
            None => self.client.apply(inode, StatSettled).await?.size,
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
        if let Some(changes) = self.nodes.note_permissions(node, attr, kind)
            && !self.kernel.is_own_thread(thread)
            && let Some(taken) = self.refresh(inode, node, Goal::Permissions).await
        {
            self.nodes.confirm_permissions(node, changes, taken.permissions);
        }
    }
}
