//! Tells what a program meant, where the kernel has put its own idea of the end of the file into a request.
//!
//! The kernel does that in two cases, and marks neither. It turns `RWF_APPEND` into a write at its size. And after an
//! asynchronous write has failed, it truncates the file to its size (`fuse_do_truncate`). If another machine has appended
//! meanwhile, either would destroy those bytes.
//!
//! A request that names no size which the kernel [may have had](super::ends) is neither. For any other, `/proc` shows what the
//! program has asked for, or the call is refused. With the option `io-uring`, a hidden write lands at the kernel's offset.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::{Errno, FileHandle, INodeNo};
use sixfold_fs::inode::Attrs;
use sixfold_protocol::{InodeId, WallTime};

use super::NodeCopy;
use crate::failure::{Failure, Result};
use crate::mount::Mount;
use crate::quirks::Syscall;

/// How long after the kernel has read its size a request is taken to arrive.
const REQUEST_DELAY_MAX: Duration = Duration::from_millis(500);
/// Where a file lock without a length ends.
const LOCKS_END: u64 = 1 << 63;

/// Who has asked for a truncation.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Truncation {
    Programs,
    /// The kernel, after an asynchronous write has failed. It ignores the answer.
    Rollback,
    Unknown,
}

impl Mount {
    /// Notes the attributes that a creation or a `SETATTR` here has left.
    pub(crate) fn note_own_change(&self, node: INodeNo, attrs: &Attrs) {
        if attrs.size == 0 {
            self.with_copy(node, |copy| copy.left_empty_at = Some(attrs.mtime));
        }
    }

    /// Machines [take turns](sixfold_fs::ops::EmptyInTurn) at emptying a file, so that their first writes are not in doubt.
    /// None need wait for itself.
    pub(crate) fn left_empty_at(&self, node: INodeNo) -> Option<WallTime> {
        self.with_copy(node, |copy| copy.left_empty_at)?
    }

    /// Gives the kernel the true size, for a caller that has been refused, and returns the error to give it.
    ///
    /// When the call is repeated, it is no longer in doubt.
    /// `EINTR` makes most programs repeat it by themselves.
    pub(crate) async fn correct_end(self: &Arc<Self>, inode: InodeId, node: INodeNo) -> Failure {
        self.read_again(inode, node).await;
        // During a truncation the kernel takes no smaller size.
        let is_stuck = self.with_copy(node, |copy| copy.size.is_being_set && copy.size.most > copy.goal());
        if is_stuck == Some(true) || self.await_goal(node).await.is_err() {
            return Errno::ESTALE.into();
        }
        // The caller holds the inode's lock, so no other call can be using an earlier size.
        self.with_copy(node, |copy| copy.size.ends.forget_before(Instant::now()));
        Errno::EINTR.into()
    }

    /// The bytes that the caller of a file lock has meant. The kernel counts `SEEK_END` from its own size, and sends the result.
    pub(crate) async fn meant_range(
        self: &Arc<Self>,
        inode: InodeId,
        node: INodeNo,
        bytes: Range<u64>,
        thread: u32,
    ) -> Result<Range<u64>> {
        let doubts = |copy: &mut NodeCopy| {
            copy.was_lately_unfollowed() || copy.was_too_large_within(REQUEST_DELAY_MAX)
        };
        if self.with_copy(node, doubts) != Some(true) && self.is_sure(inode) {
            return Ok(bytes);
        }
        let call = Syscall::of(thread, &self.proc).await;
        match self.read_memory(move || call?.start_from_end(thread)).await.flatten() {
            None if !self.serves_hidden_calls => Err(Errno::ENOLCK.into()),
            Some(Some(distance)) => {
                let size = self.client.stat(inode).await?.size;
                let start = size
                    .checked_add_signed(distance)
                    .filter(|start| *start < LOCKS_END)
                    .ok_or(Errno::EINVAL)?;
                let length = if bytes.end == LOCKS_END { LOCKS_END } else { bytes.end - bytes.start };
                Ok(start..LOCKS_END.min(start + length))
            }
            _ => Ok(bytes),
        }
    }

    /// A rollback is the same request as an `ftruncate` to the kernel's size.
    pub(crate) async fn truncation(
        &self,
        node: INodeNo,
        handle: FileHandle,
        size: u64,
        thread: u32,
    ) -> Truncation {
        if self.is_surely_inside(node, size) || !self.may_be_kernels_end(node, handle, size) {
            return Truncation::Programs;
        }
        match Syscall::of(thread, &self.proc).await {
            Some(call) if call.is_ftruncate() => Truncation::Programs,
            Some(_) => Truncation::Rollback,
            None => Truncation::Unknown,
        }
    }

    pub(crate) fn is_surely_inside(&self, node: INodeNo, offset: u64) -> bool {
        self.with_copy(node, |copy| offset < copy.size.least_written) == Some(true)
    }

    fn may_be_kernels_end(&self, node: INodeNo, handle: FileHandle, size: u64) -> bool {
        let includes = |since| self.with_copy(node, |copy| copy.size.ends.includes(size, since));
        self.handles.caught_up_at(handle).and_then(includes).unwrap_or(true)
    }
}

impl NodeCopy {
    /// Whether a call may have found a size that others knew to be old.
    fn was_lately_unfollowed(&self) -> bool {
        self.lag.is_after_gap || self.unfollowed_at.is_some_and(|at| at.elapsed() < REQUEST_DELAY_MAX)
    }
}
