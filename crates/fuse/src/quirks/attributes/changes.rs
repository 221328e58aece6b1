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
use sixfold_fs::ops::StatSettled;
use sixfold_protocol::timing::{NOTICE_PATIENCE, THREAD_POLL, TRUNCATION_HOLD_UP_MAX, WRITERS_PASS_MAX};
use sixfold_protocol::watch::Interest;
use sixfold_protocol::{InodeId, WallTime};

use super::{Goal, Mount, ReplyKind, file_attr};
use crate::caller::Requester;
use crate::failure::Result;
use crate::ops::Position;

/// No request is behind a notice.
const NO_THREAD: u32 = 0;

/// The nodes that are open. An inode can have several.
#[derive(Clone, Default)]
pub(crate) struct OpenNodes(Arc<Mutex<BTreeMap<(InodeId, INodeNo), Opens>>>);

impl OpenNodes {
    /// An inode's open nodes, and whether each has writers.
    pub(super) fn of(&self, inode: InodeId) -> Vec<(INodeNo, bool)> {
        let all_nodes = (inode, INodeNo(0))..=(inode, INodeNo(u64::MAX));
        self.0.lock().range(all_nodes).map(|(key, it)| (key.1, it.writers > 0)).collect()
    }
}

#[derive(Default)]
struct Opens {
    all: usize,
    /// Those through which a write may be either a plain one or an append.
    writers: usize,
    /// Those that [use the size](uses_size).
    sized: usize,
    /// The size has been read since the first of those began its watch.
    has_size: bool,
    /// When a `CREATE` last opened the node, until the kernel has been given the size for it.
    created_at: Option<Instant>,
    /// Those that watch for every new size.
    fully_sized: usize,
    /// What reads have added to the watches of the open files. It lasts until the last of those is closed.
    for_reads: Option<(Interest, Watch)>,
    /// Every cached page is at least as new as the file was when it had this ctime.
    pages_as_of: Option<WallTime>,
}

impl Opens {
    fn hears_of(&self, interest: Interest) -> bool {
        interest <= Interest::Size && self.fully_sized > 0
            || self.for_reads.as_ref().is_some_and(|(it, _)| *it >= interest)
    }
}

/// While this lives, the kernel's copy of a node follows other machines' changes.
pub(crate) struct Following {
    nodes: OpenNodes,
    key: (InodeId, INodeNo),
    is_writer: bool,
    interest: Interest,
    _watch: Watch,
}

impl Following {
    pub(crate) fn node(&self) -> INodeNo {
        self.key.1
    }
}

impl Drop for Following {
    fn drop(&mut self) {
        let _watch_until_unlocked;
        let nodes = &mut *self.nodes.0.lock();
        let opens = nodes.entry(self.key).or_default();
        (opens.all, opens.writers) = (opens.all - 1, opens.writers - usize::from(self.is_writer));
        opens.sized -= usize::from(self.interest > Interest::Attributes);
        opens.fully_sized -= usize::from(self.interest == Interest::Size);
        opens.has_size &= opens.sized > 0;
        if opens.all == 0 {
            _watch_until_unlocked = nodes.remove(&self.key);
        }
    }
}

/// What an open file must hear of until it is read. Appenders ask for little, so that those of a log do not wait for each other.
fn interest_of(inode: InodeId, flags: OpenFlags) -> Interest {
    match (flags.acc_mode(), flags.0 & libc::O_APPEND != 0) {
        _ if inode.is_directory() => Interest::Attributes,
        (OpenAccMode::O_WRONLY, true) => Interest::Attributes,
        (OpenAccMode::O_RDWR, true) => Interest::SizeAmongFew,
        _ => Interest::Size,
    }
}

/// Whether an open file can show or use the size.
pub(crate) fn uses_size(inode: InodeId, flags: OpenFlags) -> bool {
    interest_of(inode, flags) > Interest::Attributes
}

impl Mount {
    /// Must come before an `open` is answered, and before the size is read for it.
    pub(crate) async fn follow_open(
        &self,
        inode: InodeId,
        node: INodeNo,
        flags: OpenFlags,
        opener: Requester,
    ) -> Following {
        let (interest, is_sized) = (interest_of(inode, flags), uses_size(inode, flags));
        let (_watch, stands) = self.client.watch_inode(inode, interest);
        let is_writer = flags.acc_mode() != OpenAccMode::O_RDONLY && flags.0 & libc::O_APPEND == 0;
        {
            let nodes = &mut *self.open_nodes.0.lock();
            let opens = nodes.entry((inode, node)).or_default();
            // A size that was read among appenders may have been replaced without a notice.
            opens.has_size &= interest < Interest::Size || opens.hears_of(interest);
            (opens.all, opens.writers) = (opens.all + 1, opens.writers + usize::from(is_writer));
            opens.sized += usize::from(is_sized);
            opens.fully_sized += usize::from(interest == Interest::Size);
        }
        let following =
            Following { nodes: self.open_nodes.clone(), key: (inode, node), is_writer, interest, _watch };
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

    /// Notes an open by a `CREATE`. The kernel may not have the node until it has that reply, and no raise works before.
    pub(crate) fn size_later(&self, inode: InodeId, node: INodeNo) {
        self.open_nodes
            .0
            .lock()
            .entry((inode, node))
            .and_modify(|opens| opens.created_at = Some(Instant::now()));
    }

    /// Gives the kernel the size for such an open. This must come before the reply to a `GETATTR`, which the open goes on to send.
    pub(super) async fn size_created(&self, inode: InodeId, node: INodeNo, thread: u32) -> Result<()> {
        let created_at = self.open_nodes.0.lock().get(&(inode, node)).and_then(|opens| opens.created_at);
        if created_at.is_none() || self.kernel.is_own_thread(thread) {
            return Ok(());
        }
        let guard = self.sizes.lock_shared(node).await;
        let size = self.client.apply(inode, StatSettled).await?.size;
        let is_too_large = self.sizes.max(node) > size;
        // A raise that is on record may have come too early.
        self.sizes.note_growth(node, size);
        self.sizes.raise(node, size).await;
        drop(guard);
        if is_too_large {
            self.refresh(inode, node, Goal::Size).await;
        }
        let end = |opens: &mut Opens| _ = opens.created_at.take_if(|at| Some(*at) == created_at);
        self.open_nodes.0.lock().entry((inode, node)).and_modify(end);
        Ok(())
    }

    /// Must come before a direct read or a copy. An appender that reads must hear of every new size from now on.
    pub(crate) async fn follow_read(&self, Position { inode, node, .. }: Position) -> Result<()> {
        if let Some(watch) = self.watch_further(inode, node, Interest::Size).await {
            let guard = self.sizes.lock_shared(node).await;
            let attrs = self.client.apply(inode, StatSettled).await?;
            self.raise_size(node, attrs.size).await;
            drop(guard);
            self.keep_for_reads(inode, node, (Interest::Size, watch), &attrs);
        }
        Ok(())
    }

    /// Must come before a read for the page cache. Only a machine with cached pages must hear of overwrites.
    pub(super) async fn follow_page_read(
        self: &Arc<Self>,
        Position { inode, node, .. }: Position,
    ) -> Result<()> {
        if let Some(watch) = self.watch_further(inode, node, Interest::Contents).await {
            let attrs = self.client.apply(inode, StatSettled).await?;
            self.keep_for_reads(inode, node, (Interest::Contents, watch), &attrs);
            if attrs.size > self.sizes.max(node) {
                // A raise waits for the very pages that are being read.
                let this = self.clone();
                self.client.spawn(async move { _ = this.give_size(inode, node, None).await });
            }
        }
        Ok(())
    }

    /// Gives a watch that stands, unless the node has one with as much interest.
    async fn watch_further(&self, inode: InodeId, node: INodeNo, interest: Interest) -> Option<Watch> {
        self.open_nodes.0.lock().get(&(inode, node)).filter(|opens| !opens.hears_of(interest))?;
        let (watch, stands) = self.client.watch_inode(inode, interest);
        stands.await;
        Some(watch)
    }

    fn keep_for_reads(
        &self,
        inode: InodeId,
        node: INodeNo,
        (interest, watch): (Interest, Watch),
        attrs: &Attrs,
    ) {
        let mut spare = Some((interest, watch));
        if let Some(opens) =
            self.open_nodes.0.lock().get_mut(&(inode, node)).filter(|it| !it.hears_of(interest))
        {
            std::mem::swap(&mut opens.for_reads, &mut spare);
            opens.pages_as_of = Some(attrs.ctime);
        }
    }

    pub(crate) async fn follow_changes_for_ever(self: Arc<Self>) {
        let mut changes = self.client.changes();
        while let Some(inode) = changes.next().await {
            self.client.spawn(self.clone().heed(inode));
        }
    }

    async fn heed(self: Arc<Self>, inode: InodeId) {
        let nodes = self.open_nodes.of(inode);
        join_all(nodes.into_iter().map(|(node, has_writers)| self.heed_node(inode, node, has_writers))).await;
        self.client.heeded(inode);
    }

    /// During a truncation the kernel can drop no page that has stores, nor one whose read waits for the new size. If that
    /// truncation is waiting for another machine, which may be in the same position, the work is left to finish by itself.
    pub(super) async fn heed_node(self: &Arc<Self>, inode: InodeId, node: INodeNo, has_writers: bool) {
        let (this, (finish, mut finished)) = (self.clone(), oneshot::channel::<()>());
        self.client.spawn(async move {
            join(this.follow_change(inode, node, has_writers), this.drop_mapped_pages(node)).await;
            drop(finish);
        });
        while let Either::Right(_) =
            select(&mut finished, pin!(self.client.sleep(TRUNCATION_HOLD_UP_MAX))).await
            && !(self.pages.is_being_truncated(node)
                && self.pages.are_used(node)
                && self.is_notifying(inode, node))
        {}
    }

    /// This must not depend on the kernel's lock on the inode. A writer here may hold that while it waits for the very
    /// machine that waits for this.
    async fn follow_change(self: &Arc<Self>, inode: InodeId, node: INodeNo, has_writers: bool) {
        // A `stat` that is under way may yet give the kernel an older size, which must be noted first.
        drop(self.sizes.lock_exclusive(node).await);
        let guard = self.sizes.lock_shared(node).await;
        let Ok(attrs) = self.client.apply(inode, StatSettled).await else { return };
        self.sizes.note_followed(node, attrs.size);
        let is_too_large = !inode.is_directory() && self.raise_size(node, attrs.size).await;
        drop(guard);
        self.drop_old_pages(inode, node, attrs.ctime).await;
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
        if has_writers && self.sizes.with_ends(node, |ends| ends.has_other_than(attrs.size)) == Some(true) {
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

    /// Other pages go only if the file has changed. A running program that loses them in an outage gets `SIGBUS`.
    async fn drop_old_pages(&self, inode: InodeId, node: INodeNo, ctime: WallTime) {
        let is_old = |opens: &Opens| opens.pages_as_of != Some(ctime);
        if self.open_nodes.0.lock().get(&(inode, node)).is_some_and(is_old)
            && !self.pages.may_have_stores(node)
        {
            self.pages.drop_all(node).await;
            self.open_nodes.0.lock().entry((inode, node)).and_modify(|opens| opens.pages_as_of = Some(ctime));
        }
    }

    /// Must come before the reply to an `fsync`, since a write-back does not always wait for other machines to drop their pages.
    pub(crate) async fn wait_for_watchers(self: Arc<Self>, inode: InodeId) -> Result<()> {
        let began = Instant::now();
        let is_telling = || self.telling.lock().iter().any(|(it, _)| *it == inode);
        while (self.client.is_notifying(inode) || is_telling()) && began.elapsed() < NOTICE_PATIENCE.least() {
            self.client.sleep(THREAD_POLL).await;
        }
        Ok(())
    }

    /// Has the refresher take the inode's lock. No call can be using an old size after that, so a write or a truncation at
    /// such a size is no longer [in doubt](super::intentions).
    async fn let_writers_pass(&self, inode: InodeId, node: INodeNo) {
        let is_held_up = || self.is_notifying(inode, node) || self.pages.is_being_truncated(node);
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
