//! Answers reads for the page cache, and makes cached pages current for a new holder of a file lock.

use std::sync::Arc;

use bytes::Bytes;
use fuser::{Errno, FileHandle, INodeNo};
use sixfold_protocol::InodeId;
use sixfold_protocol::timing::THREAD_WAIT_MAX;

use super::{Mount, Syscall};
use crate::failure::Result;
use crate::ops::Position;
use crate::quirks::syscall::POLLS_MAX;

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
        let is_for_splice = self.is_for_splice(handle, thread).await;
        self.pages.stand(inode, node).await?;
        let mut tries = 0..10;
        loop {
            let data = read().await?;
            let (end, is_short) = (offset + data.len() as u64, data.len() < length as usize);
            if !self.fit_size(node, end, is_short).await {
                if tries.next().is_some() {
                    continue;
                }
                if self.is_splicing(thread, POLLS_MAX).await {
                    return Err(Errno::EINTR.into());
                }
            }
            if is_short && page_read.is_overtaken(end) {
                continue;
            }
            if is_for_splice {
                self.pages.drop_after_use(inode, &page_read);
            }
            self.pages.end_read(page_read, &data, None, None);
            return Ok(data);
        }
    }

    pub(crate) async fn recall_shared_pages(self: &Arc<Self>, node: INodeNo) {
        if !self.may_have_pages(node) {
            return;
        }
        let (this, (finish, finished)) = (self.clone(), futures::channel::oneshot::channel::<()>());
        self.pages.drop_tail(node, u64::MAX).await;
        self.client.spawn(async move {
            this.pages.drop_all(node).await;
            drop(finish);
        });
        futures::future::select(finished, std::pin::pin!(self.client.sleep(THREAD_WAIT_MAX / 8))).await;
    }

    pub(crate) fn may_have_pages(&self, node: INodeNo) -> bool {
        self.pages.may_have_any(node)
    }

    pub(crate) fn kill_node(&self, node: INodeNo) {
        self.nodes.retire(node);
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

    /// Makes the kernel's size and pages current, so that a thread which has taken a file lock sees all that the earlier
    /// holders wrote.
    pub(crate) async fn catch_up(self: &Arc<Self>, inode: InodeId, node: INodeNo) -> sixfold_fs::Result<()> {
        self.pages.drop_all(node).await;
        self.leave_race(node).await;
        self.catch_up_size(inode, node).await
    }

    /// The same for a file that the lock may guard.
    ///
    /// One that cannot be read keeps its pages, because the programs that are using them would get `SIGBUS`.
    pub(crate) async fn catch_up_if_changed(
        self: &Arc<Self>,
        inode: InodeId,
        node: INodeNo,
    ) -> sixfold_fs::Result<()> {
        match self.client.stat(inode).await {
            Ok(attrs) if self.pages.follow(node, attrs.ctime).await => self.catch_up_size(inode, node).await,
            Ok(_) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Must come between [`Pages::note_open`] and the reply to that `open`.
    pub(crate) async fn wait_for_copier(&self, node: INodeNo) {
        self.pages.wait_for_copier(node, || self.kernel.barrier(node)).await;
    }
}
