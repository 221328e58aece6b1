//! How much room the disk has, and which part of it is held in reserve.

use sixfold_protocol::message::Space;

use crate::checkpoint::ROW_BYTES;
use crate::drives::mover::Pressure;
use crate::storage::Storage;

/// A disk that can hold fewer more files than this is down to its reserve, since the index needs some to free any.
const RESERVED_FILES: u64 = 32;

/// The disk's room when it was last measured, less what the store has written since.
///
/// The reserve is kept from new data, so that recoveries and deletions still work on a full disk. Each kind of change stops
/// with a part of it left, so that nothing can take the room of what would undo it.
///
/// | Left | What stops |
/// |---|---|
/// | 3/4 | Names, file locks, and other changes that take rows |
/// | 5/8, 1/2 | A server that only follows its set: with fragments, and without |
/// | 9/16, 5/16 | A burst of writes, and its recoveries |
/// | 1/4, the **floor** | All else that has fragments |
/// | 1/8 | Deleting files, which takes rows if a snapshot has them |
/// | 1/32 | Deleting snapshots. A checkpoint must write before it can free anything |
#[derive(Clone, Copy)]
pub(crate) struct Capacity {
    space: Space,
    reserve_bytes_max: u64,
    /// What a purge of the index needs beyond a quarter of the reserve. This too is kept from all that is new, or the room
    /// of deleted names and attributes could never come back to a full disk.
    purge_bytes: u64,
}

impl Capacity {
    pub(crate) fn new(space: Space, reserve_bytes_max: u64) -> Self {
        Self { space, reserve_bytes_max, purge_bytes: 0 }
    }

    pub(crate) fn measure(&mut self, storage: &Storage) {
        let disk = storage.disk();
        self.purge_bytes = storage.purge_bytes().saturating_sub(self.reserve_bytes() / 4);
        match disk.space().and_then(|space| Ok((space, disk.free_files()?))) {
            Ok((space, RESERVED_FILES..)) => self.space = space,
            Ok((space, _)) => {
                self.space = Space { free_bytes: space.free_bytes.min(self.reserve_bytes() / 2), ..space }
            }
            Err(error) => tracing::warn!(%error, "cannot measure the disk's free space"),
        }
    }

    /// The capacity that is left once `bytes` more have been written.
    pub(crate) fn less(mut self, bytes: u64) -> Self {
        self.space.free_bytes = self.space.free_bytes.saturating_sub(bytes);
        self
    }

    pub(crate) fn total_bytes(self) -> u64 {
        self.space.total_bytes
    }

    /// The room for new data, which leaves out the reserve.
    pub(crate) fn free_bytes(self) -> u64 {
        self.space.free_bytes.saturating_sub(self.reserve_bytes() + self.purge_bytes)
    }

    /// How much must be freed before there is any room for new data.
    pub(crate) fn overdrawn_bytes(self) -> u64 {
        (self.reserve_bytes() + self.purge_bytes).saturating_sub(self.space.free_bytes)
    }

    /// The room for names and file locks.
    pub(crate) fn spare_bytes(self) -> u64 {
        self.space.free_bytes.saturating_sub(self.reserve_bytes() / 4 * 3 + self.purge_bytes)
    }

    /// Whether a server that no quorum needs may log a change with so many bytes of fragments. It may go somewhat further
    /// than clients do, or a disk like its peers' could never be rebuilt in a full set.
    pub(crate) fn may_follow(self, fragment_bytes: u64) -> bool {
        let kept_bytes = self.reserve_bytes() / 8 * if fragment_bytes > 0 { 5 } else { 4 };
        self.spare_bytes() > 0 || self.less(fragment_bytes).space.free_bytes > kept_bytes + self.purge_bytes
    }

    /// See [`Store::has_room_to_accept`](crate::Store::has_room_to_accept).
    pub(crate) fn may_overrun(self, fragment_bytes: u64, is_needed: bool) -> bool {
        self.less(fragment_bytes).space.free_bytes > self.reserve_bytes() / 16 * if is_needed { 5 } else { 9 }
    }

    pub(crate) fn has_any_room(self) -> bool {
        self.space.free_bytes > 0
    }

    /// How long the WAL may grow before a checkpoint. Its files keep their length, so on a small disk they could otherwise
    /// take the whole reserve.
    pub(crate) fn wal_bytes(self) -> u64 {
        self.free_bytes() / 4 + self.reserve_bytes() / 16
    }

    /// How many rows of leftovers one checkpoint may move. Their old room comes back only with a purge.
    pub(crate) fn movable_rows(self) -> u64 {
        self.space.free_bytes.saturating_sub(self.reserve_bytes() / 4 + self.purge_bytes) / 8 / ROW_BYTES
    }

    pub(crate) fn is_above_floor(self) -> bool {
        self.space.free_bytes > self.reserve_bytes() / 4
    }

    pub(crate) fn may_delete(self) -> bool {
        self.space.free_bytes > self.reserve_bytes() / 8
    }

    pub(crate) fn may_delete_snapshots(self) -> bool {
        self.space.free_bytes > self.reserve_bytes() / 32
    }

    pub(crate) fn pressure(self) -> Pressure {
        match self.free_bytes() {
            free_bytes if free_bytes <= self.space.total_bytes / 16 => Pressure::High,
            free_bytes if free_bytes <= self.space.total_bytes / 4 => Pressure::Some,
            _ => Pressure::None,
        }
    }

    /// Repacking begins well before the room runs out, and may use half of the reserve for the fragments it moves.
    pub(crate) fn calls_for_repacking(self) -> bool {
        self.free_bytes() < self.space.total_bytes / 16 && self.space.free_bytes > self.reserve_bytes() / 2
    }

    /// How much one step of repacking may move. The fragments go through the WAL, so they take room twice before any is freed.
    pub(crate) fn repacked_bytes(self) -> u64 {
        self.space.free_bytes.saturating_sub(self.reserve_bytes() / 4) / 4
    }

    fn reserve_bytes(self) -> u64 {
        self.reserve_bytes_max.min(self.space.total_bytes / 8)
    }
}
