//! Gives an append the position where it has ended, if another machine's change has kept it from landing where the kernel expects.

use std::pin::pin;
use std::time::Duration;

use fuser::{Errno, FileHandle};
use futures::future::{Either, select};

use super::Piece;
use crate::failure::Result;
use crate::mount::Mount;

/// A mover waits for an `execve` in the caller's process, and that for the caller's end.
const ATTACH_MAX: Duration = Duration::from_secs(5);

impl Mount {
    /// Must come before the answer to the last piece of an append that moves the position of a `descriptor` to `kernel_end`.
    pub(super) async fn leave_position(&self, piece: &Piece, descriptor: u32, kernel_end: u64, end: u64) {
        self.handles.set_append_end(piece.handle, Some(end));
        if end != kernel_end {
            let attached = self.kernel.seek_on_return(piece.thread, descriptor, piece.handle);
            if let Either::Right(_) = select(attached, pin!(self.sleep_while_running(ATTACH_MAX))).await {
                self.handles.set_append_end(piece.handle, None);
            }
        }
    }

    /// Answers a mover's seek. Another thread may have appended through the open file since, or given the descriptor to another.
    pub(crate) fn position_for_mover(&self, handle: FileHandle, meant: u64) -> Result<u64> {
        Ok(self.handles.append_end(handle).filter(|_| handle.0 == meant).ok_or(Errno::ENXIO)?)
    }
}
