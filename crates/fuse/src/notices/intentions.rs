//! Tells what a program meant, where the kernel has put its own idea of the end of the file into a request.
//!
//! The kernel does that in two cases, and marks neither. It turns `RWF_APPEND` into a write at its size. And after an
//! asynchronous write has failed, it truncates the file to its size (`fuse_do_truncate`). If another machine has appended
//! meanwhile, either would destroy those bytes.
//!
//! A request that names no size which the kernel [may have had](super::ends) is neither. Any other is obeyed only
//! on evidence of what the program asked for, or if the wrong reading destroys nothing. Otherwise it is refused. The
//! kernel [follows](super) other machines' changes, so that happens only to a call that races with one.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::{Errno, FileHandle, INodeNo};
use sixfold_fs::inode::Attrs;
use sixfold_protocol::{InodeId, WallTime};

use super::copy::AHEAD;
use super::gate::Gate;
use crate::failure::{Failure, Result};
use crate::mount::Mount;
use crate::ops::Position;
use crate::quirks::Syscall;

/// How long after the kernel has read its size a request for a file lock is taken to arrive.
const LOCK_DELAY_MAX: Duration = Duration::from_millis(500);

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
        self.with_copy(node, |copy| copy.size.ends.note_told(end));
    }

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
    /// When the call is repeated, an append comes with the new size, and a plain write or a truncation is no longer in doubt.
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

    /// Refuses an append that would leave its file's position far beyond the end. No [gate](super::gate) has kept it
    /// back, because the mount knew of no appender, or has been out of touch for long.
    ///
    /// `stdio` drops its buffer at `EINTR`. So a file that was opened to append is refused only in an outage that fails
    /// other calls too, and with the outage's error.
    pub(crate) async fn check_append(
        self: &Arc<Self>,
        Position { inode, node, offset }: Position,
        has_o_append: bool,
    ) -> Result<()> {
        let misplaced = self.with_copy(node, |copy| {
            copy.has_appended |= copy.opens.writers > 0;
            let is_logger = has_o_append && copy.opens.appenders > 0;
            let is_long_gap = copy.must_go_ahead() && copy.gate == Gate::Spent;
            (copy.was_ahead.is_some() && copy.is_far_ahead(offset)).then_some((is_logger, is_long_gap))
        });
        let Some((is_logger, is_long_gap)) = misplaced.flatten() else { return Ok(()) };
        let may_fail = is_long_gap && self.hard.get().is_none() && !self.client.is_writable(inode.set());
        if is_logger && !may_fail {
            return Ok(());
        }
        self.read_for_references(inode, node).await?;
        self.come_back_for_a_moment(node).await;
        let refusal = self.correct_end(inode, node).await;
        Err(if is_logger { Errno::EIO.into() } else { refusal })
    }

    /// Refuses a file lock that the kernel may have counted from a size that was ahead. When the call is
    /// repeated, it is no longer in doubt.
    pub(crate) async fn check_lock(self: &Arc<Self>, inode: InodeId, bytes: &Range<u64>) -> Result<()> {
        if bytes.start < AHEAD {
            return Ok(());
        }
        for node in self.nodes.of(inode) {
            let is_in_doubt = self.change_copy(node, |copy| {
                copy.was_ahead
                    .is_some_and(|(at, size)| at.elapsed() < LOCK_DELAY_MAX && bytes.start < size + AHEAD)
            });
            if is_in_doubt == Some(true) {
                self.catch_up_size(inode, node).await?;
                self.client.sleep(LOCK_DELAY_MAX).await;
                // The kernel would show `EINTR` to the program as its own `ERESTARTSYS`.
                return Err(Errno::ENOLCK.into());
            }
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

    pub(crate) fn may_be_kernels_end(&self, node: INodeNo, handle: FileHandle, size: u64) -> bool {
        let includes = |since| self.with_copy(node, |copy| copy.size.ends.includes(size, since));
        self.handles.caught_up_at(handle).and_then(includes).unwrap_or(true)
    }
}
