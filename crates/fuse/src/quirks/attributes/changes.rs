//! Gives the kernel another machine's change of an open file, before that machine's call returns.
//!
//! Through an open file the kernel answers many calls from its own copy of the attributes, and sends no request. So the mount
//! watches each inode for as long as it is open.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use fuser::{INodeNo, OpenAccMode, OpenFlags};
use futures::StreamExt;
use futures::channel::oneshot;
use futures::future::{Either, join, join_all, select};
use parking_lot::Mutex;
use sixfold_fs::Watch;
use sixfold_fs::inode::Attrs;
use sixfold_fs::ops::StatWatched;
use sixfold_protocol::InodeId;
use sixfold_protocol::timing::{NOTICE_PATIENCE, THREAD_POLL, TRUNCATION_HOLD_UP_MAX, WRITERS_PASS_MAX};
use sixfold_protocol::watch::Interest;

use super::{Goal, KernelAttrs, ReplyKind, file_attr};
use crate::caller::Caller;
use crate::failure::Result;

/// No request is behind a notice.
const NO_THREAD: u32 = 0;

/// The nodes that are open. An inode can have several.
#[derive(Clone, Default)]
pub(super) struct OpenNodes(Arc<Mutex<BTreeMap<(InodeId, INodeNo), Opens>>>);

#[derive(Clone, Copy, Default)]
struct Opens {
    all: usize,
    /// Those through which a write may be either a plain one or an append.
    writers: usize,
    /// Those that [use the size](uses_size).
    sized: usize,
    /// The size has been read since the first of those began its watch.
    has_size: bool,
}

/// While this lives, the kernel's copy of a node follows other machines' changes.
pub(crate) struct Following {
    nodes: OpenNodes,
    key: (InodeId, INodeNo),
    is_writer: bool,
    is_sized: bool,
    _watch: Watch,
}

impl Drop for Following {
    fn drop(&mut self) {
        let nodes = &mut *self.nodes.0.lock();
        let opens = nodes.entry(self.key).or_default();
        (opens.all, opens.writers) = (opens.all - 1, opens.writers - usize::from(self.is_writer));
        opens.sized -= usize::from(self.is_sized);
        opens.has_size &= opens.sized > 0;
        if opens.all == 0 {
            nodes.remove(&self.key);
        }
    }
}

/// Whether an open file can show or use the size. One that can only append does not, and so costs other appenders nothing.
pub(crate) fn uses_size(inode: InodeId, flags: OpenFlags) -> bool {
    let only_appends = flags.acc_mode() == OpenAccMode::O_WRONLY && flags.0 & libc::O_APPEND != 0;
    !inode.is_directory() && !only_appends
}

impl KernelAttrs {
    /// Must come before an `open` is answered, and before the size is read for it.
    pub(crate) async fn follow_open(
        &self,
        inode: InodeId,
        node: INodeNo,
        flags: OpenFlags,
        opener: Caller,
    ) -> Following {
        let is_sized = uses_size(inode, flags);
        let interest = if is_sized { Interest::Contents } else { Interest::Attributes };
        let (_watch, stands) = self.client.watch_inode(inode, interest);
        let is_writer = flags.acc_mode() != OpenAccMode::O_RDONLY && flags.0 & libc::O_APPEND == 0;
        {
            let nodes = &mut *self.open_nodes.0.lock();
            let opens = nodes.entry((inode, node)).or_default();
            (opens.all, opens.writers) = (opens.all + 1, opens.writers + usize::from(is_writer));
            opens.sized += usize::from(is_sized);
        }
        let following =
            Following { nodes: self.open_nodes.clone(), key: (inode, node), is_writer, is_sized, _watch };
        // A busy log or directory is opened all the time. What its watch misses meanwhile comes up as a change,
        // which is soon enough for root, whom no owner refuses.
        if is_sized || opener.uid != 0 {
            stands.await;
        }
        following
    }

    /// Gives the kernel the size for a thread's `open`. Its `GETATTR` will do only if that came under a watch.
    pub(crate) async fn size_open(
        &self,
        inode: InodeId,
        node: INodeNo,
        thread: u32,
    ) -> sixfold_fs::Result<()> {
        let has_size = self.open_nodes.0.lock().get(&(inode, node)).is_some_and(|opens| opens.has_size);
        self.give_size(inode, node, has_size.then_some(thread)).await?;
        self.open_nodes.0.lock().entry((inode, node)).and_modify(|opens| opens.has_size = true);
        Ok(())
    }

    pub(crate) async fn follow_changes_for_ever(self: Arc<Self>) {
        let mut changes = self.client.changes();
        while let Some(inode) = changes.next().await {
            self.client.spawn(self.clone().heed(inode));
        }
    }

    async fn heed(self: Arc<Self>, inode: InodeId) {
        let all_nodes = (inode, INodeNo(0))..=(inode, INodeNo(u64::MAX));
        let nodes = Vec::from_iter(self.open_nodes.0.lock().range(all_nodes).map(|(key, it)| (key.1, *it)));
        join_all(nodes.into_iter().map(|(node, opens)| self.heed_node(inode, node, opens))).await;
        self.client.heeded(inode);
    }

    /// The kernel writes no page back during a truncation, and so can drop none that has stores. If that truncation is waiting
    /// for another machine, which may be in the same position, the work is left to finish by itself.
    async fn heed_node(self: &Arc<Self>, inode: InodeId, node: INodeNo, opens: Opens) {
        let (this, (finish, mut finished)) = (self.clone(), oneshot::channel::<()>());
        self.client.spawn(async move {
            join(this.follow_change(inode, node, opens), this.drop_mapped_pages(node)).await;
            drop(finish);
        });
        while let Either::Right(_) =
            select(&mut finished, pin!(self.client.sleep(TRUNCATION_HOLD_UP_MAX))).await
            && !(self.pages.are_write_backs_held(node) && self.client.is_notifying(inode))
        {}
    }

    /// This must not depend on the kernel's lock on the inode. A writer here may hold that while it waits for the very
    /// machine that waits for this.
    async fn follow_change(self: &Arc<Self>, inode: InodeId, node: INodeNo, opens: Opens) {
        // A `stat` that is under way may yet give the kernel an older size, which must be noted first.
        drop(self.sizes.lock_exclusive(node).await);
        let guard = self.sizes.lock_shared(node).await;
        let Ok(attrs) = self.client.apply(inode, StatWatched).await else { return };
        self.sizes.note_followed(node, attrs.size);
        let is_too_large = !inode.is_directory() && self.raise_size(node, attrs.size).await;
        drop(guard);
        self.give_permissions(inode, node, &attrs, NO_THREAD).await;
        if inode.is_directory() {
            return self.follow_if_moved(inode, node).await;
        }
        // During a truncation here the kernel takes no smaller size. That truncation's reply will be no older than this.
        let is_being_truncated = || self.pages.is_being_truncated(node);
        if is_too_large
            && self
                .unless(is_being_truncated, self.refresh(inode, node, Goal::SizeWhileLocked))
                .await
                .is_none()
        {
            // It may fail, though.
            return self.refresh_later(inode, node, Goal::Size);
        }
        if opens.writers > 0
            && self.sizes.with_ends(node, |ends| ends.has_other_than(attrs.size)) == Some(true)
        {
            self.let_writers_pass(inode, node).await;
        } else if is_too_large {
            self.refresh_later(inode, node, Goal::Size);
        }
    }

    /// The kernel refuses an `fchmod`, or strips its set-group-id bit, by its own copy of the owner and group (`setattr_prepare`).
    ///
    /// This needs the inode's lock only if writes here keep ending, and so keep letting go of it.
    pub(crate) async fn give_permissions(&self, inode: InodeId, node: INodeNo, attrs: &Attrs, thread: u32) {
        self.ensure_permissions(node, inode, &file_attr(inode, attrs), ReplyKind::Getattr, thread).await;
    }

    /// A store of the value that a page shows leaves no trace, so no page that takes stores may outlast another's write.
    async fn drop_mapped_pages(&self, node: INodeNo) {
        if self.pages.may_have_stores(node) {
            self.pages.drop_all(node).await;
        }
    }

    /// Must come before the reply to an `fsync`, since a write-back does not always wait for other machines to drop their pages.
    pub(crate) async fn wait_for_watchers(self: Arc<Self>, inode: InodeId) -> Result<()> {
        let began = Instant::now();
        while self.client.is_notifying(inode) && began.elapsed() < NOTICE_PATIENCE.least() {
            self.client.sleep(THREAD_POLL).await;
        }
        Ok(())
    }

    /// Has the refresher take the inode's lock. No call can be using an old size after that, so a write or a truncation at
    /// such a size is no longer [in doubt](super::intentions).
    async fn let_writers_pass(&self, inode: InodeId, node: INodeNo) {
        let is_held_up = || self.client.is_notifying(inode);
        self.unless(is_held_up, self.refresh_within(WRITERS_PASS_MAX, inode, node, Goal::Size)).await;
    }

    /// Waits for `work`, but gives up as soon as that `is_futile`.
    async fn unless<T>(&self, is_futile: impl Fn() -> bool, work: impl Future<Output = T>) -> Option<T> {
        let futility = async {
            while !is_futile() {
                self.client.sleep(THREAD_POLL).await;
            }
        };
        let Either::Right((done, _)) = select(pin!(futility), pin!(work)).await else { return None };
        Some(done)
    }
}
