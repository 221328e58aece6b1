//! What the store has room to log, and how much a checkpoint may take on. [`Capacity`] has the limits.

use sixfold_protocol::entry::LogEntry;
use sixfold_protocol::{FRAGMENT, unless_planted};

use super::Store;
use crate::capacity::Capacity;
use crate::span::STRIDE;

/// A checkpoint works off so many rows however full the disk is, since nothing else would make room.
const BUDGET_MIN: usize = 256;
/// A hole rewrites at most so many stripes.
const EDGES_MAX: u64 = 2;

impl Store {
    /// Whether a record without fragments may be logged: not if the reserve is nearly gone, or the disk lags far behind.
    pub fn has_room(&self) -> bool {
        self.after_rows().may_delete() && self.keeps_up()
    }

    /// The same for a record with so many fragments that may use the reserve.
    pub fn has_room_to_store(&self, fragments: usize) -> bool {
        self.has_room()
            && (fragments == 0 || self.after_rows().less((fragments * STRIDE) as u64).is_above_floor())
    }

    /// Whether the list of snapshots may change, and versions be dropped. That is the last way to make room.
    pub fn has_room_to_delete_snapshots(&self) -> bool {
        self.after_rows().may_delete_snapshots() && self.keeps_up()
    }

    /// Whether nothing that is logged can be synced, because the disk has had no room since the store was opened.
    pub fn is_read_only(&self) -> bool {
        self.wal.is_closed()
    }

    /// Whether so many inodes wait for checkpoints that work which can wait should add no more.
    pub fn is_behind(&self) -> bool {
        self.memtables.active().deltas().len().max(self.memtables.leftovers().len())
            >= self.options.changed_inodes
    }

    /// Whether a leader's entry may be accepted. Leaders go by the room that they last heard of, so a burst may go on into the
    /// reserve. Its fragments must leave room for the entries that are `needed` to end it, and theirs for deletions.
    pub fn has_room_to_accept(&self, entry: &LogEntry, is_needed: bool) -> bool {
        let (room, fragments) = (self.unclaimed(), entry.change.runs.count() as u64);
        let only_deletes = is_needed && fragments <= EDGES_MAX && !entry.change.holes.is_empty();
        // While leaders are told of room, all must pass, or they would send a large entry again and again.
        self.has_room()
            && (fragments == 0
                || only_deletes
                || unless_planted!(room.spare_bytes() > 0, "accept-a-burst-down-to-the-floor", true)
                || self
                    .unclaimed_after(entry.weight() as u64)
                    .may_overrun(fragments * STRIDE as u64, is_needed))
    }

    /// Whether enough of the reserve would be left for deletions, after a change with so many fragments that no quorum needs.
    pub fn has_room_to_follow(&self, fragments: usize) -> bool {
        self.unclaimed().may_follow((fragments * FRAGMENT) as u64)
    }

    /// How many rows of leftovers the next checkpoint may work off. On a disk that is short of room, checkpoints take turns
    /// with the compactions that free what they have left behind.
    pub(super) fn budget(&self) -> usize {
        let (most, room) = (self.options.deleted_rows, self.after_rows().movable_rows() as usize);
        if room < most && self.jobs.awaits_compaction() { 0 } else { room.max(BUDGET_MIN).min(most) }
    }

    /// The capacity that may be left once the index has all that has been logged. That is a high estimate, so clients are not
    /// refused by it.
    pub(super) fn after_rows(&self) -> Capacity {
        self.unclaimed().less(self.memtables.row_bytes())
    }

    fn keeps_up(&self) -> bool {
        self.wal.bytes() < self.options.wal_bytes_max()
            && self.extent_store.unwritten_bytes() < self.options.unwritten_bytes_max()
    }
}
