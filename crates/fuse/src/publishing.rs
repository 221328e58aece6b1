//! What a call must save before it publishes: the [writes that were answered early](sixfold_fs::behind), and the stores into mappings.

use std::sync::Arc;

use fuser::{Errno, FileHandle, INodeNo};
use sixfold_fs::Error;
use sixfold_fs::behind::Writer;
use sixfold_fs::inode::FileLockOwner;

use crate::failure::{Failure, Result};
use crate::mount::Mount;
use crate::pages::{Holder, worst};

/// A call after which a program takes what it has written to be safe, or others to be free to use it.
#[derive(Clone, Copy)]
pub(crate) enum Publishing<'a> {
    Fsync(INodeNo),
    Syncfs,
    Link(INodeNo),
    /// It has the files that get new names, and the calling thread. It may also be what tells others of any other file.
    Rename(&'a [INodeNo], u32),
    /// The `close` of one open file.
    Close(INodeNo, FileHandle),
    /// What may free locks on a file. Nothing says which files those guard.
    Unlock {
        locked: INodeNo,
        losses_before: u64,
        by: Unlocker<'a>,
    },
}

#[derive(Clone, Copy)]
pub(crate) enum Unlocker<'a> {
    /// A thread's unlock or downgrade.
    Call(u32),
    /// A `close` by this process and thread, which may free the locks of these holders.
    Close(&'a [Holder], (FileLockOwner, u32)),
    /// The end of an open file.
    Release,
}

impl Mount {
    /// Must come before such a call takes effect. Fails if anything that the call vouches for is unsaved or lost.
    pub(crate) async fn save_before(self: &Arc<Self>, call: Publishing<'_>) -> Result<()> {
        // A loss has been logged, and is no fault of the cluster's any more.
        let written = self.save_writes_before(call).await.map_err(|error| match error {
            Error::WritesLost(_) => Errno::EIO.into(),
            error => Failure::from(error),
        });
        worst([self.save_stores_before(call).await, written])
    }

    async fn save_writes_before(&self, call: Publishing<'_>) -> sixfold_fs::Result<()> {
        let (client, inode) = (&self.client, |node| self.nodes.inode(node));
        match call {
            Publishing::Fsync(node) => client.save_writes(inode(node)).await,
            Publishing::Syncfs => client.save_all_writes().await,
            Publishing::Link(node) => client.settle_writes(inode(node)).await,
            Publishing::Close(node, handle) => client.save_writes_of(inode(node), Writer(handle.0)).await,
            Publishing::Rename(nodes, thread) => {
                self.await_all_writes(Some(thread)).await?;
                for node in nodes {
                    client.settle_writes(inode(*node)).await?;
                }
                Ok(())
            }
            // A lock must not fail for good because another program has lost writes, so only a loss under it counts.
            Publishing::Unlock { locked, losses_before, by } => {
                let thread = match by {
                    Unlocker::Call(thread) | Unlocker::Close(_, (_, thread)) => Some(thread),
                    Unlocker::Release => None,
                };
                self.await_all_writes(thread).await?;
                client.await_writes(inode(locked)).await?;
                let has_lost = client.count_losses() > losses_before;
                if has_lost { Err(Error::WritesLost(inode(locked))) } else { Ok(()) }
            }
        }
    }

    /// One set's outage must not stop every program. So the writes that it holds up count only for their own thread, and their leases
    /// keep everybody else from missing them.
    async fn await_all_writes(&self, thread: Option<u32>) -> sixfold_fs::Result<()> {
        let is_own =
            |Writer(handle)| thread.is_some_and(|it| self.handles.is_written_by(FileHandle(handle), it));
        self.client.await_all_writes(is_own).await
    }

    async fn save_stores_before(self: &Arc<Self>, call: Publishing<'_>) -> Result<()> {
        match call {
            // The kernel has written its pages back by now.
            Publishing::Fsync(node) | Publishing::Close(node, _) => self.await_stores(node).await,
            // It starts its write-backs for this, but does not wait for them.
            Publishing::Syncfs => Box::pin(self.save_all_stores()).await,
            Publishing::Link(node) => self.save_any_stores(&[node]).await,
            Publishing::Rename(nodes, _) => self.save_any_stores(nodes).await,
            Publishing::Unlock { locked, by: Unlocker::Call(thread), .. } => {
                Box::pin(self.save_stores_before_unlock(locked, thread)).await
            }
            Publishing::Unlock { locked, by: Unlocker::Close(holders, closer), .. } => {
                Box::pin(self.save_stores_before_close(locked, holders, closer)).await
            }
            // It names no thread, so the `close` before it has seen to those.
            Publishing::Unlock { by: Unlocker::Release, .. } => Ok(()),
        }
    }
}
