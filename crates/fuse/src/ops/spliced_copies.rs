//! Checks the bytes of a copy that the mount has [left to the kernel](Mount::begin_copy).
//!
//! The kernel puts the source's cached pages into a pipe, and sends plain writes from those. A truncation in between
//! zeroes the rest of its last page in place. So the mount compares each such write with what it has read itself.
//!
//! A write must not wait for a read, so the copy ends short where those bytes do. Its caller goes on with another.

use std::ops::Range;

use bytes::Bytes;
use fuser::{Errno, FileHandle};
use parking_lot::Mutex;
use sixfold_protocol::hash::HashMap;

use super::Piece;
use crate::failure::Result;
use crate::mount::Mount;
use crate::pages::LeasedVersion;

/// By the target's handle and the caller's thread.
#[derive(Default)]
pub(crate) struct SplicedCopies(Mutex<HashMap<(FileHandle, u32), SplicedCopy>>);

/// What is left of a copy. The kernel may have ended it early, and says nothing of that.
pub(super) struct SplicedCopy {
    pub(super) to: Range<u64>,
    /// The first of those bytes, as the source has had them during the call.
    pub(super) data: Bytes,
    /// Where those bytes are from, until the kernel has written any.
    pub(super) source: Option<Source>,
}

/// An offset in a version of a file.
pub(super) type Source = (u64, LeasedVersion);

impl SplicedCopies {
    pub(super) fn expect(&self, caller: (FileHandle, u32), copy: SplicedCopy) {
        if !copy.to.is_empty() {
            self.0.lock().insert(caller, copy);
        }
    }

    /// The bytes that were read for the same copy before. A signal during that read makes the kernel start the copy again, so
    /// a timer could keep it from ever beginning.
    pub(super) fn unwritten(
        &self,
        caller: (FileHandle, u32),
        to: &Range<u64>,
        source: &Source,
    ) -> Option<Bytes> {
        let copies = self.0.lock();
        copies
            .get(&caller)
            .filter(|it| it.to == *to && it.source.as_ref() == Some(source))
            .map(|it| it.data.clone())
    }

    /// Forgets the copies into a handle that has been closed.
    pub(crate) fn forget(&self, handle: FileHandle) {
        self.0.lock().retain(|(into, _), _| *into != handle);
    }
}

impl Mount {
    /// Gives a piece of such a copy the source's bytes, if it has other zeroes or goes beyond them. Those bytes may be none.
    pub(super) async fn check_spliced(&self, piece: &mut Piece) -> Result<()> {
        let caller = (piece.handle, piece.thread);
        let copy = self.spliced_copies.0.lock().remove(&caller);
        let Some(SplicedCopy { to, mut data, .. }) =
            copy.filter(|copy| copy.to.start == piece.to.offset && piece.end() <= copy.to.end)
        else {
            return Ok(());
        };
        let own = data.split_to(piece.data.len().min(data.len()));
        if own.len() < piece.data.len()
            || piece.data.iter().zip(&own).any(|(sent, own)| *sent == 0 && *own != 0)
        {
            if !Box::pin(self.is_copying_from_here(piece)).await.ok_or(Errno::EINTR)? {
                return Ok(());
            }
            piece.data = own;
        }
        // A write of nothing ends the copy.
        if !piece.data.is_empty() {
            self.spliced_copies.expect(caller, SplicedCopy { to: piece.end()..to.end, data, source: None });
        }
        Ok(())
    }

    /// Each copy within this mount asks the mount first, so it is then the one on record. Gives nothing if `/proc` hides it.
    async fn is_copying_from_here(&self, &Piece { thread, .. }: &Piece) -> Option<bool> {
        let (call, device) = (self.call_behind(thread).await?, self.kernel.device());
        self.read_memory(move || call.copies_from(thread, device)).await
    }
}
