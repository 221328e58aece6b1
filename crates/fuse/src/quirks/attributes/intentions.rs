//! Tells what a program meant, where the kernel has put its own idea of the end of the file into a request.
//!
//! The kernel does that in two cases, and marks neither. It turns `RWF_APPEND` into a write at its size. And after an
//! asynchronous write has failed, it truncates the file to its size (`fuse_do_truncate`). If another machine has appended
//! meanwhile, either would destroy those bytes.
//!
//! A request that names no size which the kernel [may have had](super::super::ends) is neither. Any other is obeyed only
//! on evidence of what the program asked for, or if the wrong reading destroys nothing. Otherwise it is refused. The
//! kernel [follows](super::changes) other machines' changes, so that happens only to a call that races with one.

use fuser::{Errno, FileHandle, INodeNo};
use sixfold_fs::inode::Attrs;
use sixfold_protocol::{InodeId, WallTime};

use super::{Goal, Mount, Syscall};
use crate::failure::{Failure, Result};

/// Where a write must land.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Landing {
    AtOffset,
    /// At the end of the file as its leader knows it.
    AtEnd,
    /// It may be meant for either place.
    Unknown,
}

/// Who has asked for a truncation.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Truncation {
    Programs,
    /// The kernel, after an asynchronous write has failed. It ignores the answer.
    Rollback,
    Unknown,
}

impl Mount {
    /// Notes where a write whose landing was unknown has stopped. The next piece of the same call starts there.
    pub(crate) fn note_possible_append(&self, node: INodeNo, end: u64) {
        self.sizes.with_ends(node, |ends| ends.note_told(end));
    }

    /// Notes the attributes that a creation or a `SETATTR` here has left.
    pub(crate) fn note_own_change(&self, node: INodeNo, attrs: &Attrs) {
        if attrs.size == 0 {
            self.sizes.note_left_empty(node, attrs.mtime);
        }
    }

    /// Machines [take turns](sixfold_fs::ops::EmptyInTurn) at emptying a file, so that their first writes are not in doubt.
    /// None need wait for itself.
    pub(crate) fn left_empty_at(&self, node: INodeNo) -> Option<WallTime> {
        self.sizes.left_empty_at(node)
    }

    /// Gives the kernel the true size, for a caller that has been refused, and returns the error to give it.
    ///
    /// When the call is repeated, an append comes with the new size, and a plain write or a truncation is no longer in doubt.
    /// `EINTR` makes most programs repeat it by themselves.
    pub(crate) async fn correct_end(&self, inode: InodeId, node: INodeNo) -> Failure {
        // The caller holds the inode's lock, so no other call can be using these.
        let earlier = self.sizes.with_ends(node, std::mem::take).unwrap_or_default();
        let Err(failure) = self.correct_size_while_locked(inode, node).await else {
            return Errno::EINTR.into();
        };
        self.sizes.with_ends(node, |ends| ends.restore(earlier));
        failure
    }

    async fn correct_size_while_locked(&self, inode: InodeId, node: INodeNo) -> Result<()> {
        let guard = self.sizes.lock_shared(node).await;
        let size = self.client.stat(inode).await?.size;
        let size_max = self.sizes.max(node);
        self.sizes.note_growth(node, size);
        self.sizes.with_ends(node, |ends| ends.note_told(size));
        self.sizes.raise(node, size).await;
        drop(guard);
        if size_max > size {
            self.refresh(inode, node, Goal::SizeWhileLocked).await.ok_or(Errno::ESTALE)?;
        }
        Ok(())
    }

    /// A rollback is the same request as an `ftruncate` to the kernel's size.
    pub(crate) async fn truncation(
        &self,
        node: INodeNo,
        handle: FileHandle,
        size: u64,
        thread: u32,
    ) -> Truncation {
        if self.sizes.is_surely_inside(node, size) || !self.may_be_kernels_end(node, handle, size) {
            return Truncation::Programs;
        }
        match Syscall::of(thread, &self.client).await {
            Some(call) if call.is_ftruncate() => Truncation::Programs,
            Some(_) => Truncation::Rollback,
            None => Truncation::Unknown,
        }
    }

    pub(crate) fn may_be_kernels_end(&self, node: INodeNo, handle: FileHandle, size: u64) -> bool {
        let includes = |since| self.sizes.with_ends(node, |ends| ends.includes(size, since));
        self.handles.caught_up_at(handle).and_then(includes).unwrap_or(true)
    }
}
