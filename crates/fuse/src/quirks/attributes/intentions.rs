//! Tells what a program meant, where the kernel has put its own idea of the end of the file into a request.
//!
//! The kernel does that in two cases, and marks neither. It turns `RWF_APPEND` into a write at its size. And after an
//! asynchronous write has failed, it truncates the file to its size (`fuse_do_truncate`). If another machine has appended
//! meanwhile, either would destroy those bytes.
//!
//! A request that names no size which the kernel [may have had](super::super::ends) is neither. Any other is obeyed only
//! on evidence of what the program asked for, or if the wrong reading destroys nothing. Otherwise it is refused.

use fuser::{Errno, FileHandle, INodeNo};
use sixfold_fs::ops::Leeway;
use sixfold_protocol::InodeId;
use sixfold_protocol::timing::CALLER_MEMORY_WAIT_MAX;

use super::{Goal, KernelAttrs, Syscall};
use crate::failure::{Failure, Result};
use crate::ops::Position;
use crate::quirks::syscall::Unseen;

/// Where a write must land.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Landing {
    AtOffset,
    /// At the end of the file as its leader knows it.
    AtEnd,
    /// It may be meant for either place.
    Unknown(Leeway),
}

impl Landing {
    /// Nearly every write in doubt is a plain one, and many programs give up at `EINTR`. So what ordinary programs do is let
    /// through. Machines that each write a part of one file fill gaps. A program whose log has been emptied elsewhere leaves
    /// one. And one that has emptied the file as it opened it means to replace what others write.
    fn in_doubt(thread: u32, has_emptied: bool) -> Self {
        match Syscall::read_soon(thread) {
            Err(Unseen::Hidden) if has_emptied => Self::AtOffset,
            Err(Unseen::Hidden) => Self::Unknown(Leeway::FillOrLeaveGap),
            Err(Unseen::RingWorker) => Self::Unknown(Leeway::FillGap),
            Ok(_) | Err(Unseen::Running) => Self::Unknown(Leeway::None),
        }
    }
}

impl KernelAttrs {
    /// A request has the `O_APPEND` of its descriptor, but neither `RWF_APPEND` nor `RWF_NOAPPEND` (`fuse_write_flags`).
    /// `/proc` shows those among the arguments of a synchronous call, or in the memory of a caller of `io_submit`.
    pub(crate) async fn landing(
        &self,
        Position { node, offset, .. }: Position,
        handle: FileHandle,
        has_o_append: bool,
        thread: u32,
    ) -> Landing {
        let has_emptied = self.handles.begin_write(handle);
        if self.sizes.is_surely_inside(node, offset) {
            return Landing::AtOffset;
        }
        match self.write_flags(thread).await {
            Some(flags) if flags & libc::RWF_NOAPPEND != 0 => Landing::AtOffset,
            Some(flags) if flags & libc::RWF_APPEND != 0 => Landing::AtEnd,
            _ if has_o_append => Landing::AtEnd,
            None if self.may_be_kernels_end(node, handle, offset) => Landing::in_doubt(thread, has_emptied),
            _ => Landing::AtOffset,
        }
    }

    async fn write_flags(&self, thread: u32) -> Option<i32> {
        let call = Syscall::of(thread, &self.client).await?;
        let Some(submission) = call.submission(thread) else { return call.write_flags() };
        self.memory_readers.get()?.look(CALLER_MEMORY_WAIT_MAX, move || submission.write_flags()).await?
    }

    /// Notes a truncation to nothing that names no open file, as that of an `open` with `O_TRUNC` does.
    pub(crate) fn note_emptying(&self, inode: InodeId, thread: u32) {
        if Syscall::at_once(thread).is_none() {
            self.handles.note_emptying(inode);
        }
    }

    /// Notes where a write whose landing was unknown has stopped. The next piece of the same call starts there.
    pub(crate) fn note_possible_append(&self, node: INodeNo, end: u64) {
        self.sizes.with_ends(node, |ends| ends.note_told(end));
    }

    /// Gives the kernel the true size, for a writer that has been refused, and returns the error to give it.
    ///
    /// When the call is repeated, an append comes with the new size, and a plain write is no longer in doubt. `EINTR` makes
    /// most programs repeat it by themselves.
    pub(crate) async fn correct_end(&self, inode: InodeId, node: INodeNo) -> Failure {
        // The writer holds the inode's lock, so no other call can be using these.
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

    /// Notes a `GETXATTR`. Before a program's truncation, `chown`, `fallocate` or copy, the kernel asks whether the file has
    /// capabilities that it must lose (`dentry_needs_remove_privs`). Before a truncation of its own, it does not.
    pub(crate) fn note_getxattr(&self, node: INodeNo, name: &[u8], room: u32, thread: u32) {
        if name == b"security.capability" && room == 0 {
            self.sizes.note_announcement(node, thread);
        }
    }

    /// Whether such a question has come ahead of the thread's present request. Each is reported only once.
    pub(crate) fn take_announcement(&self, node: INodeNo, thread: u32) -> bool {
        self.sizes.take_announcement(node, thread)
    }

    /// Whether a truncation through an open file may be the kernel's own.
    pub(crate) async fn may_be_rollback(
        &self,
        Position { node, offset: size, .. }: Position,
        handle: FileHandle,
        was_announced: bool,
        thread: u32,
    ) -> bool {
        self.may_be_kernels_end(node, handle, size)
            && !Syscall::of(thread, &self.client).await.map_or(was_announced, |call| call.is_ftruncate())
    }

    fn may_be_kernels_end(&self, node: INodeNo, handle: FileHandle, size: u64) -> bool {
        let includes = |since| self.sizes.with_ends(node, |ends| ends.includes(size, since));
        self.handles.caught_up_at(handle).and_then(includes).unwrap_or(true)
    }
}
