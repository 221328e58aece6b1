//! Answers reads for the page cache, and makes cached pages current for a new holder of a file lock.

use std::sync::Arc;

use bytes::Bytes;
use fuser::{Errno, FileHandle, INodeNo};
use sixfold_protocol::InodeId;
use sixfold_protocol::timing::{THREAD_POLL, THREAD_WAIT_MAX};

use super::{Goal, Mount, Syscall};
use crate::failure::Result;
use crate::ops::Position;
use crate::quirks::syscall::POLLS_MAX;

/// How often a read for the page cache tries to lower the kernel's size, with a longer pause each time.
const LOWERING_TRIES_MAX: u32 = 32;

/// How many of those tries are used up by a look at the size that takes too long.
const TRIES_PER_TIMEOUT: usize = 4;

impl Mount {
    /// Answers a read for the page cache with what `read` gives.
    ///
    /// If the read stops short, the kernel fills the pages up with zeroes, and `sendfile` sends those as far as the kernel's
    /// size goes. The kernel lowers its size to match (`fuse_short_read`), but not if anything has touched its attributes
    /// meanwhile. So such a read is answered only once the kernel's size is no larger than what the read has found.
    ///
    /// That cannot be if a truncation here is waiting for these very pages. A `sendfile` must then try again. A mapping would get
    /// `SIGBUS` from an error, so it gets its pages, and the truncation drops them.
    pub(crate) async fn serve_pages<F: Future<Output = Result<Bytes>>>(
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
        Syscall::of_reader(thread, polls, &self.proc, &self.client).await.is_some_and(|call| call.splices())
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
}
