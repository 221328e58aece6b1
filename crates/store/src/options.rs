//! Sizes and paces. None is part of the format, so all may change between runs.

use std::time::Duration;

use sixfold_protocol::level::Level;

use crate::disk::BLOCK;

const SMALL_WAL_BYTES: u64 = 16 << 20;

/// How a store spends memory, disk and time.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// A checkpoint begins when one of the two WAL files has this much in it. A small disk lowers this limit.
    pub wal_bytes: u64,
    /// A WAL file grows by this many zeros at a time, so that most syncs have no metadata to flush.
    pub wal_growth_bytes: u64,
    /// A checkpoint also begins when this many inodes have changed.
    pub changed_inodes: usize,
    /// A checkpoint also begins when nothing has been logged for this long.
    pub idle: Duration,
    /// A checkpoint also begins when the oldest change is this old, since only a checkpoint frees space.
    pub age: Duration,
    /// A checkpoint removes or moves at most this many rows of deleted data and dropped versions, and leaves the rest to the next.
    pub deleted_rows: usize,
    /// So many checkpoints save a new tombstone without giving it a row, since it will probably be erased by then.
    pub young_checkpoints: u64,
    /// A run of this many fragments is bulk: it goes straight to the extent store, not through the WAL.
    pub bulk_fragments: u64,
    /// About this many replicas are kept in memory; more if the index lacks their changes.
    pub cached_replicas: usize,
    /// So many ranges of used inode numbers are kept, which should be twice the clients that make files at one time. With
    /// none, even a new inode is looked for in the index.
    pub number_ranges: usize,
    /// Room kept for recoveries, deletions and checkpoints; at most an eighth of the disk.
    pub reserve_bytes: u64,
    /// How fast the scrub reads.
    pub scrub_bytes_per_second: u64,
    /// It reads faster if it would otherwise take longer than this over the drives.
    pub scrub_drives_within: Duration,
    /// The pause between two passes of the scrub.
    pub scrub_rest: Duration,
    /// How long fragments rest on flash before they move to a drive, unless the flash is filling.
    pub move_after: Duration,
    /// Fewer neighbouring stripes than this stay on flash while it has room.
    pub moved_stripes_min: u64,
    /// About this much is written to one drive at a time.
    pub piece_bytes: u64,
    /// How long a drive may be missing or hang before what it held is rebuilt.
    pub drive_patience: Duration,
    /// How long the server keeps a copy in quarantine, unless it runs out of room.
    pub quarantine: Duration,
    /// Replays a WAL of format 7, in which a user can have forged batches. Otherwise such a store is refused.
    pub replay_old_wal: bool,
    /// The store is a copy that is only read. Its server asks no other set whether it has gone back, and deletes no file.
    pub is_backup: bool,
    /// The highest level that the server speaks. A store that holds a later one is refused.
    pub level_max: Level,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            wal_bytes: 64 << 20,
            wal_growth_bytes: 1 << 20,
            changed_inodes: 16_384,
            idle: Duration::from_secs(2),
            age: Duration::from_secs(30),
            deleted_rows: 32_768,
            young_checkpoints: 8,
            bulk_fragments: 32,
            cached_replicas: 131_072,
            number_ranges: 4096,
            reserve_bytes: 1 << 30,
            scrub_bytes_per_second: 16 << 20,
            scrub_drives_within: Duration::from_hours(6 * 24),
            scrub_rest: Duration::from_secs(600),
            move_after: Duration::from_secs(30),
            moved_stripes_min: 64,
            piece_bytes: 8 << 20,
            drive_patience: Duration::from_secs(600),
            quarantine: Duration::from_hours(24),
            replay_old_wal: false,
            is_backup: false,
            level_max: Level::NEWEST,
        }
    }
}

impl Options {
    /// These options for a disk of this size, whose room the two WAL files must not take much of.
    pub(crate) fn for_disk(self, total_bytes: u64) -> Self {
        let wal_bytes = self.wal_bytes.min(SMALL_WAL_BYTES.max(total_bytes / 128));
        Self { wal_bytes, wal_growth_bytes: self.wal_growth_bytes.min(total_bytes / 256), ..self }
    }

    /// The WAL may grow this far while a checkpoint is slow. A restart may have to replay all of it.
    pub(crate) fn wal_bytes_max(&self) -> u64 {
        16 * self.wal_bytes.min(SMALL_WAL_BYTES)
    }

    /// This many bytes of bulk fragments may wait in memory for a slow disk.
    pub(crate) fn unwritten_bytes_max(&self) -> u64 {
        self.wal_bytes_max()
    }

    /// Deleting this many bytes of fragments brings the next checkpoint forward.
    pub(crate) fn much_deleted_bytes(&self) -> u64 {
        self.wal_bytes.min(SMALL_WAL_BYTES)
    }

    /// It does so many more for each inode that has changed, so that a small file leaves nothing over.
    pub(crate) fn own_rows(&self) -> usize {
        (self.deleted_rows / 4).min(4)
    }

    /// The length to which a checkpoint cuts the WAL file that it has emptied, if a burst has made that longer.
    pub(crate) fn wal_kept_bytes(&self) -> u64 {
        (self.wal_bytes + 2 * self.wal_growth_bytes).next_multiple_of(BLOCK)
    }

    /// Limits so small that a short test meets them all.
    pub fn tiny() -> Self {
        Self {
            wal_bytes: 48 << 10,
            wal_growth_bytes: 8 << 10,
            changed_inodes: 16,
            idle: Duration::from_millis(500),
            age: Duration::from_secs(2),
            deleted_rows: 3,
            young_checkpoints: 2,
            bulk_fragments: 4,
            cached_replicas: 4,
            number_ranges: 0,
            reserve_bytes: 1 << 20,
            scrub_bytes_per_second: 256 << 10,
            scrub_drives_within: Duration::from_secs(5),
            scrub_rest: Duration::from_secs(5),
            move_after: Duration::from_millis(300),
            moved_stripes_min: 1,
            piece_bytes: 8 << 10,
            drive_patience: Duration::from_secs(5),
            quarantine: Duration::from_secs(20),
            replay_old_wal: false,
            is_backup: false,
            level_max: Level::NEWEST,
        }
    }
}
